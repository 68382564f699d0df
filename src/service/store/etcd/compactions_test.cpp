#include "service/store/etcd/compactions.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

// An etcd that makes a revision a second, and does the compactions that it is given in turn.
class Compacting : public testing::Test {
 protected:
  void run(Duration length, bool leads = true) {
    for (const Time end = now_ + length; now_ < end; now_ += 5s) {
      for (; !ends_.empty() && ends_.front() <= now_; ends_.pop_front()) ++finished_;
      compactions_.observe(now_, metrics());
      most_waiting_ = std::max(most_waiting_, compactions_.waiting());
      if (const auto due = compactions_.due(now_); due && leads) {
        EXPECT_LE(*due, revision() - 120);
        order(*due);
      }
    }
  }

  void order(std::int64_t revision) {
    compacted_ = revision;
    ends_.push_back((ends_.empty() ? now_ : ends_.back()) + std::chrono::seconds(takes_s_));
  }

  std::int64_t revision() const { return 1 + (now_ - Time()) / 1s; }

  Compactions compactions_;
  Time now_;
  int takes_s_ = 1;
  double index_share_ = 0.5;
  int finished_ = 0;
  std::uint64_t most_waiting_ = 0;

 private:
  std::string metrics() const {
    return fmt::format(
        "#\n{0}compact_revision {1}\n{0}current_revision {2:e}\n"
        "{0}db_compaction_total_duration_milliseconds_sum {3}\n"
        "{0}db_compaction_total_duration_milliseconds_count {4}\n"
        "{0}index_compaction_pause_duration_milliseconds_sum {5}\n",
        "etcd_debugging_mvcc_", compacted_, static_cast<double>(revision()),
        1e3 * (1 - index_share_) * takes_s_ * finished_, finished_,
        1e3 * index_share_ * takes_s_ * finished_);
  }

  std::int64_t compacted_ = -1;
  std::deque<Time> ends_;
};

TEST_F(Compacting, ASmallStoreIsCompactedEveryTwoMinutes) {
  run(1h);
  EXPECT_NEAR(finished_, 29, 1);
}

TEST_F(Compacting, ALargeOneSpendsAQuarterOfItsTimeOnItAndNoneWaits) {
  takes_s_ = 165;
  run(10h);
  EXPECT_NEAR(finished_ * takes_s_ / 36'000.0, 0.25, 0.01);
  EXPECT_EQ(most_waiting_, 0);
}

TEST_F(Compacting, ABusyOneDoesNotLetOldValuesPileUpBecauseTheyTakeLongToErase) {
  takes_s_ = 60;
  index_share_ = 0.02;
  run(1h);
  EXPECT_NEAR(finished_, 29, 1);
}

TEST_F(Compacting, AFollowerThatIsSlowerThanItsLeadersPaceKnowsIt) {
  takes_s_ = 155;
  for (int round = 0; round < 2; ++round) {
    run(2min, false);
    EXPECT_EQ(most_waiting_, 0);
    order(revision());
  }
  run(10s, false);
  EXPECT_EQ(compactions_.waiting(), 1);
  run(5min, false);
  EXPECT_EQ(compactions_.waiting(), 0);
  EXPECT_EQ(compactions_.length(now_), 155);
}

}  // namespace
}  // namespace kvod::store
