#include "service/access/registry_client.h"

#include <gtest/gtest-spi.h>

#include "service/access/test_node.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// The node has room for one newcomer, and its store never answers a save.
class Registered : public FullNode {
 protected:
  static bool is_admitted(const Box& box) { return !box.status.key().empty(); }

  void restart_servers() {
    for (Server& server : servers) server.stopped = true;
    run(100ms);
    for (const auto& [id, address] : directory.servers) servers.emplace_back(*this, id);
  }

  // The node forgets all, and a stranger takes its one place.
  void restart_and_fill() {
    for (Box& box : boxes) box.stopped = true;
    start_node();
    run(1s);
    ASSERT_TRUE(is_admitted(viewer(2, 900)));
  }
};

TEST_F(Registered, ABoxThatOnlyTheServersRememberIsNoNewcomer) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  restart_and_fill();
  EXPECT_THAT(viewer(3, 100).status.refusal(), HasSubstr("full"));
  EXPECT_THAT(viewer(3, 100).status.refusal(), HasSubstr("full")) << "a refusal is no admission";
  EXPECT_TRUE(is_admitted(viewer(1, 100, 1100ms)));
  EXPECT_EQ(status().sessions_refused, 2);
}

TEST_F(Registered, ABoxThatOnlyTheStoreRemembersIsNoNewcomer) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  stored.grant = store::StoredGrant{.ends = store::Date(12h)};
  restart_servers();
  restart_and_fill();
  EXPECT_TRUE(is_admitted(viewer(1, 100, 1100ms)));
}

// An open bug: until its first save is stored, only its node and the servers know of its grant.
TEST_F(Registered, ExpectedToFailABoxIsNoNewcomerThoughItsNodeAndEveryServerRestarted) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  restart_servers();
  restart_and_fill();
  const Box& rebooted = viewer(1, 100, 1100ms);
  EXPECT_THAT(rebooted.status.refusal(), HasSubstr("full"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted(rebooted)), "is_admitted");
}

TEST_F(Registered, OneServersWordIsEnoughAndADeadOneOnlyDelaysARefusal) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  restart_and_fill();
  servers[0].stopped = true;
  const Box& rebooted = viewer(1, 100, 0ms);
  EXPECT_THAT(viewer(3, 100, 500ms).status.refusal(), HasSubstr("full"));
  run(1s);
  EXPECT_TRUE(is_admitted(rebooted));
}

TEST_F(Registered, ItMayFinishARetiredTitle) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  restart_and_fill();
  directory.put({.id = kFilm, .name = "film", .timeline = kTimeline, .retired = true});
  EXPECT_TRUE(is_admitted(viewer(1, 100, 1100ms)));
}

TEST_F(Registered, ABoxThatClosedIsANewcomerAgainThoughItHadRebooted) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  restart_and_fill();
  Box& rebooted = viewer(1, 100, 1100ms);
  ASSERT_TRUE(is_admitted(rebooted));
  rebooted.close();
  run(100ms);
  restart_and_fill();
  EXPECT_THAT(viewer(1, 100).status.refusal(), HasSubstr("full"));
}

TEST_F(Registered, ANodeThatHearsNoRegistryRefusesNobody) {
  ASSERT_TRUE(is_admitted(viewer(1, 100)));
  for (Server& server : servers) server.stopped = true;
  const Box& box = viewer(3, 900, 1500ms);
  EXPECT_EQ(box.status.refusal(), "");
  EXPECT_TRUE(box.status.go_elsewhere());
}

TEST_F(Registered, ANewcomerIsNotToldUntilAServerKnows) {
  for (Server& server : servers) server.stopped = true;
  Box& box = add_box(2);
  box.want.mutable_next()->set_mode(wire::PAUSE);
  box.play(100);
  run(50ms);
  ASSERT_FALSE(node->sessions_of(SubscriberId{2}, now).at(0).viewer.waiting)
      << "a pause needs no server";
  EXPECT_EQ(box.status.granted(), 0);
  EXPECT_FALSE(is_admitted(box));
  servers[1].stopped = false;
  run(150ms);
  EXPECT_EQ(box.status.granted(), 1);
  EXPECT_TRUE(is_admitted(box));
}

TEST_F(Registered, ItsOwnNodeTakesARebootedBoxBackAtOnceButWaitsForAnotherTitle) {
  directory.put({.id = TitleId{8}, .name = "other", .timeline = kTimeline});
  viewer(1, 100).stopped = true;
  for (Server& server : servers) server.stopped = true;
  EXPECT_TRUE(is_admitted(viewer(1, 100, 50ms)));

  Box& switched = add_box(1);
  switched.want.set_title(8);
  switched.play(0);
  run(50ms);
  EXPECT_EQ(events("takeovers"), 1);
  EXPECT_EQ(node->sessions_of(SubscriberId{1}, now).at(0).box, switched.address);
  EXPECT_FALSE(is_admitted(switched));
}

// It has no link, so it hears only the replies that a test hands it.
class ToldOfProtections : public testing::Test, wire::Network, transport::Links::Listener {
 protected:
  void tell_of_protection(const Title& title) {
    registry.tell_admitted({}, {}, {.title = title.id}, [](auto&&...) {});
    wire::link::ViewingReply reply;
    reply.set_question(++questions_);
    reply.set_protected_ms(1);
    registry.hear(ServerId{0}, reply);
  }

  Directory directory;
  transport::Counters counters;
  auth::Keys keys = auth::Keys::from_seed(1);
  transport::Links links{0, keys, 1, *this, *this, counters};
  RegistryClient registry{directory, links};

 private:
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}
  void link_up(Time /*now*/, std::uint32_t /*peer*/) override {}
  void link_down(Time /*now*/, std::uint32_t /*peer*/) override {}
  void message(Time /*now*/, std::uint32_t /*peer*/,
               const wire::link::Message& /*message*/) override {}

  std::uint64_t questions_ = 0;
};

TEST_F(ToldOfProtections, ANodeForgetsOnlyThoseOfTitlesThatHaveGone) {
  const Title kept{.id = TitleId{1}, .name = "kept"};
  const Title purged{.id = TitleId{2}, .name = "purged"};
  const Title next{.id = TitleId{3}, .name = "next"};
  for (const Title& title : {kept, purged, next}) directory.put(title);
  tell_of_protection(kept);
  tell_of_protection(purged);
  ASSERT_TRUE(registry.has_missed_protection(purged));
  directory.erase(purged.id);
  tell_of_protection(next);
  EXPECT_FALSE(registry.has_missed_protection(purged));
  EXPECT_TRUE(registry.has_missed_protection(kept));
  EXPECT_TRUE(registry.has_missed_protection(next));
}

}  // namespace
}  // namespace kvod::access::test
