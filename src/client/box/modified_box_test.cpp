// What a box with a good token can do by saying whatever it likes.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

class Cheat final : public access::test::Host, wire::Endpoint {
 public:
  explicit Cheat(Cluster& cluster)
      : Host(cluster, {0x0A050000 + static_cast<std::uint32_t>(cluster.hosts.size()), 1}),
        channel_(auth::Token::issue(cluster.keys, {SubscriberId{1000}, auth::WallTime(24h)}),
                 cluster.hosts.size(), *this) {
    endpoint = this;
    want.set_title(raw(access::test::kFilm));
    want.mutable_next()->set_number(1);
  }

  void open(const Node& node, std::uint64_t session, std::int64_t began_ms) {
    want.set_session(session);
    want.mutable_tally()->set_began_ms(began_ms);
    wire::FromBox message;
    *message.mutable_want() = want;
    say(node, message);
  }
  void say(const Node& node, const wire::FromBox& message) {
    channel_.send(node.address, wire::serialize(message));
  }

  wire::Want want;
  wire::Status status;

 private:
  void receive(Time /*now*/, Address from, ByteView datagram) override {
    if (wire::kind_of(datagram) != wire::Kind::kSession) return;
    wire::ToBox message;
    const std::optional<Bytes> bytes = channel_.receive(from, datagram);
    if (bytes && wire::parse(*bytes, message) && message.has_status()) status = message.status();
  }
  void advance(Time /*now*/) override {}
  Time deadline() const override { return kNever; }

  auth::Channel channel_;
};

using ModifiedBox = Field;

TEST_F(ModifiedBox, LeavesOneRecordWhateverDatesItsLastSavesName) {
  Cheat cheat(*this);
  cheat.open(nodes[0], 77, 1000);
  run(500ms);
  wire::FromBox message;
  wire::Save& save = *message.mutable_save();
  save.set_session(77);
  save.set_title(cheat.want.title());
  save.set_ticket(cheat.status.ticket());
  save.set_closing(true);
  for (int count = 1; count <= 100; ++count) {
    save.set_sent_ms(now.time_since_epoch() / 1ms);
    save.mutable_ending()->mutable_tally()->set_began_ms(1000 + count);
    cheat.say(nodes[count % 2], message);
    run(50ms);
  }
  ASSERT_EQ(memory().reports().size(), 1);
  EXPECT_EQ(memory().reports().begin()->second.end, store::SessionEnd::kQuit);
}

TEST_F(ModifiedBox, CannotBeginSessionsWithoutEnd) {
  Cheat cheat(*this);
  for (std::uint64_t session = 1; session <= 1200; ++session) {
    cheat.open(nodes[0], session, now.time_since_epoch() / 1ms);
    run(220ms);
  }
  EXPECT_LT(memory().reports().size(), 1010);
  EXPECT_THAT(cheat.status.refusal(), testing::HasSubstr("too many sessions"));
}

TEST_F(ModifiedBox, TwoThatClaimOneSessionAreOneScreenTooMany) {
  std::array<Cheat, 2> cheats{Cheat(*this), Cheat(*this)};
  for (int second = 0; second < 90; ++second) {
    for (const int one : {0, 1}) cheats[one].open(nodes[one], 77, 1000);
    run(1s);
  }
  const std::size_t screens = nodes[0].status().sessions + nodes[1].status().sessions;
  EXPECT_EQ(screens, 1);
}

TEST_F(ModifiedBox, IsRecordedForWhatItWasSentWhateverItSays) {
  Cheat cheat(*this);
  for (int second = 0; second < 90; ++second) {
    cheat.open(nodes[0], 77, 1000);
    run(1s);
  }
  run(5s);
  ASSERT_EQ(memory().reports().size(), 1);
  EXPECT_NEAR(to_seconds(memory().reports().begin()->second.sent()), 89, 1);
}

TEST_F(ModifiedBox, DoesNotComeBackToARetiredTitleWithAnOldTicket) {
  Cheat cheat(*this);
  cheat.open(nodes[0], 77, 1000);
  run(500ms);
  ASSERT_FALSE(cheat.status.ticket().empty());
  cheat.want.set_ticket(cheat.status.ticket());
  wire::FromBox goodbye;
  goodbye.mutable_leave()->set_session(77);
  cheat.say(nodes[0], goodbye);
  Title film = *directory.find(access::test::kFilm);
  film.retired = true;
  directory.put(film);
  now += auth::Grant::kLasts;
  run(2s);
  for (int tries = 0; tries < 2; ++tries) {
    cheat.open(nodes[0], 77, 1000);
    run(500ms);
  }
  EXPECT_EQ(nodes[0].status().sessions, 0);
  EXPECT_EQ(cheat.status.refusal(), "the title is retired");
}

TEST_F(ModifiedBox, ThatSaysItsPlayerIsSilentCountsOnceItHasTakenMoreThanARefill) {
  std::array<Cheat, 2> cheats{Cheat(*this), Cheat(*this)};
  for (int second = 0; second < 100; ++second) {
    for (const int one : {0, 1}) {
      cheats[one].want.set_player_silent_ms(1'000'000);
      cheats[one].open(nodes[one], 77 + one, 1000 + one);
    }
    run(1s);
  }
  EXPECT_EQ(cheats[0].status.refusal_code(), wire::DISPLACED);
  EXPECT_EQ(nodes[0].status().sessions + nodes[1].status().sessions, 1);
}

}  // namespace
}  // namespace kvod::box::test
