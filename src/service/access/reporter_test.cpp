#include "service/access/reporter.h"

#include <gtest/gtest.h>

#include "service/store/memory_store.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

class Reporting : public testing::Test, wire::Network {
 protected:
  void seat(std::uint64_t subscriber, sharing::Standing standing) {
    Session session;
    session.stage = Stage::kAdmitted;
    session.standing = standing;
    session.on_trial_until = {};
    session.report.name = {SubscriberId{subscriber}, 1};
    wire::Want want;
    want.mutable_next();
    session.meter.hear(now_, {}, want);
    reporter_.keep_up(now_, session);
  }
  void run(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += 10ms) {
      reporter_.advance(now_);
      for (const auto& task : std::exchange(tasks_, {})) task(now_);
    }
  }
  // A second's film leaves, and then the box says how often it has moved.
  void hear_after_a_second(Session& session, std::uint32_t moves) {
    session.meter.feed(now_, wire::PLAY);
    run(1s);
    session.meter.count_film(1);
    wire::Want want;
    want.mutable_tally()->set_moves(moves);
    reporter_.follow(now_, session, want);
  }
  std::uint64_t sent() { return counters_["reports_sent"]; }
  bool is_stored(std::uint64_t subscriber) const {
    return memory.reports().contains({SubscriberId{subscriber}, 1});
  }

  store::MemoryStore memory{[this](Duration, auto task) { tasks_.push_back(std::move(task)); }, 1};

 private:
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}

  Time now_{1h};
  std::vector<std::function<void(Time)>> tasks_;
  store::MemoryStore::Client client_{memory};
  transport::Counters counters_;
  StandInClock clock_{Config().date};
  Boxes boxes_{Config{}, client_, clock_, *this, counters_};
  Directory directory_;
  Reporter reporter_{Config{}, directory_, client_, boxes_, counters_};
};

TEST_F(Reporting, ANewSessionDoesNotWaitBehindTheGuestsOfAFailedPeer) {
  for (int guest = 1; guest <= 4000; ++guest) seat(guest, sharing::Standing::kAdmitted);
  seat(5000, sharing::Standing::kNewcomer);
  run(200ms);
  EXPECT_TRUE(is_stored(5000));
}

// Its report is what stops a screen too many, so it must not wait for the guests' turns.
TEST_F(Reporting, ANewSessionIsStoredWithinTwoSecondsThoughTheAnswersAreLost) {
  memory.answer_loss = 1;
  for (int guest = 1; guest <= 2000; ++guest) seat(guest, sharing::Standing::kAdmitted);
  run(200ms);
  seat(5000, sharing::Standing::kNewcomer);
  run(2s);
  EXPECT_TRUE(is_stored(5000));
}

TEST_F(Reporting, EverySessionHasItsTurnThoughTheAnswersAreLost) {
  memory.answer_loss = 1;
  for (int guest = 1; guest <= 2000; ++guest) seat(guest, sharing::Standing::kAdmitted);
  // With no answers, the window lets 75 go each second.
  for (Duration waited{}; waited < 27s && sent() < 2000; waited += 40ms) run(40ms);
  EXPECT_EQ(sent(), 2000) << "none is repeated before all have gone";
  EXPECT_EQ(memory.reports().size(), 2000);
}

TEST_F(Reporting, AStoreThatAnswersHasTwoThousandGuestsWithinFourSeconds) {
  for (int guest = 1; guest <= 2000; ++guest) seat(guest, sharing::Standing::kAdmitted);
  run(4s);
  EXPECT_EQ(memory.reports().size(), 2000);
}

TEST_F(Reporting, AStoreThatDoesNotAnswerIsSentAboutAsMuchAsOnAQuietEvening) {
  memory.answer_loss = 1;
  for (int guest = 1; guest <= 6000; ++guest) seat(guest, sharing::Standing::kAdmitted);
  run(store::SessionReport::kEvery);
  EXPECT_LT(sent(), 6000);
}

TEST_F(Reporting, ABoxThatIsBackBeforeItsSessionLapsedBeginsANewStay) {
  Session session;
  hear_after_a_second(session, 0);
  const store::Date first = session.report.presence.arrived;
  hear_after_a_second(session, 2);
  hear_after_a_second(session, 2);
  EXPECT_GT(session.report.presence.arrived, first);
  EXPECT_EQ(session.report.sent_by_stay.size(), 2);
  EXPECT_EQ(session.report.sent(), 2s) << "the other node has counted the second between";
}

TEST_F(Reporting, RepeatsBackOff) {
  memory.answer_loss = 1;
  seat(1, sharing::Standing::kNewcomer);
  run(14s);
  EXPECT_EQ(sent(), 5) << "after 0, 1, 3, 7 and 11 s";
}

}  // namespace
}  // namespace kvod::access
