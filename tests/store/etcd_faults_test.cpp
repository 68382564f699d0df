// What etcd 3.4.23 is known to get wrong, and a store made anew under running nodes.
#include "operate/daemon/live_directory.h"
#include "real_store.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/enrolment.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/etcd_session_store.h"

namespace kvod::store {
namespace {

constexpr Viewing kViewing{SubscriberId{7}, TitleId{9}};

class EtcdFaults : public testing::Test {
 protected:
  Recalled recall(SessionStore& node) {
    std::optional<Recalled> answer;
    node.recall(kViewing, 0, [&](Time, const Recalled& recalled) { answer = recalled; });
    run_until(loop_, [&] { return answer.has_value(); });
    return *answer;
  }

  void bookmark(SessionStore& node, FrameIndex frame) {
    std::optional<SaveOutcome> answer;
    node.save({.viewing = kViewing, .kind = Save::Kind::kBookmark, .frame = frame},
              [&](Time, SaveOutcome got) { answer = got; });
    run_until(loop_, [&] { return answer.has_value(); });
    EXPECT_EQ(answer, SaveOutcome::kCommitted);
  }

  bool goes_through_the_log(const std::function<void()>& read) {
    const auto log_end = [&] {
      return number_in(client_.call("/v3/maintenance/status", Json::object()), "raftIndex");
    };
    const std::uint64_t before = log_end();
    read();
    return log_end() > before;
  }

  RealStore store_{1};
  io::Loop loop_;
  Client client_{store_.start_all().config(), kPatience};
  EtcdSessionStore first_{store_.config(), loop_.poster()};
  EtcdSessionStore second_{store_.config(), loop_.poster()};
};

// A leader that was paused can answer any other read from the past.
TEST_F(EtcdFaults, EveryReadGoesThroughTheLog) {
  recall(first_);
  EXPECT_TRUE(goes_through_the_log([&] { recall(first_); }));
  EXPECT_TRUE(goes_through_the_log([&] { Catalog(store_.config(), kPatience).find("film"); }));
  EXPECT_TRUE(goes_through_the_log([&] { Catalog(store_.config(), kPatience).read(); }));
}

// Such a leader also revokes the leases that it did not see renewed.
TEST_F(EtcdFaults, NoNodeLosesItsEntryWhenEveryLeaseIsRevoked) {
  Catalog catalog(store_.config(), kPatience);
  {
    const Enrolment server(store_.config(), ServerId{17}, {{0x0A000001, 7410}}, 600s);
    const Enrolment access(store_.config(), AccessId{17}, {{0x0A000001, 7420}}, 600s);
    await([&] { return !catalog.read().servers.empty() && !catalog.read().access_nodes.empty(); });
  }
  const Json leases = client_.call("/v3/lease/leases", Json::object());
  for (const Json& lease : leases.value("leases", Json::array())) {
    client_.call("/v3/lease/revoke", lease);
  }
  EXPECT_TRUE(catalog.read().servers.contains(ServerId{17}));
  EXPECT_TRUE(catalog.read().access_nodes.contains(AccessId{17}));
}

TEST_F(EtcdFaults, NodesWhoseEntriesAreLostStayInTheDirectoryUntilTheyEnrolAgain) {
  daemon::LiveDirectory live(loop_, store_.cluster());
  live.follow(store_.config(), [](const auto&) {});
  {
    const Enrolment server(store_.config(), ServerId{17}, {{0x0A000001, 7410}}, 600s);
    const Enrolment access(store_.config(), AccessId{17}, {{0x0A000001, 7420}}, 600s);
    run_until(loop_, [&] {
      return live.get().servers.contains(ServerId{17}) &&
             live.get().access_nodes.contains(AccessId{17});
    });
  }
  client_.commit({erase(keys_under(keys::kDirectory))});
  Catalog(store_.config(), kPatience).publish(make_title(1, "later"));
  run_until(loop_, [&] { return live.get().find("later") != nullptr; });
  EXPECT_TRUE(live.get().servers.contains(ServerId{17}));
  EXPECT_TRUE(live.get().access_nodes.contains(AccessId{17}));

  run_until(loop_, [&] { return live.get().servers.empty() && live.get().access_nodes.empty(); });
}

// Revisions start again, so the one that a node remembers may now be of another value.
TEST_F(EtcdFaults, ANodeThatOutlivesAStoreUndoesNothingInTheNext) {
  bookmark(first_, 10);
  store_.kill(0);
  store_.wipe(0);
  store_.start_all();
  bookmark(second_, 20);
  EXPECT_THAT(recall(first_).bookmarks, testing::ElementsAre(20));
}

}  // namespace
}  // namespace kvod::store
