#include "service/capacity/ledger.h"

#include <gtest/gtest.h>

#include <list>

#include "base/core/random.h"
#include "service/capacity/budget.h"

namespace kvod::capacity {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart(1000h);

TEST(Ledger, APatchLeavesItsRoomToAStreamThatBeginsAsItEnds) {
  Ledger ledger(250ms);
  ledger.advance(kStart);
  const Lease patch = ledger.book({from_streams(1), kStart, kStart + 60100ms});
  const Lease next = ledger.book({from_streams(1), kStart + 60100ms});
  EXPECT_EQ(to_streams(ledger.peak()), 1);
  {
    const Lease overlapping = ledger.book({from_streams(0.5), kStart + 59s, kStart + 61s});
    EXPECT_EQ(to_streams(ledger.peak()), 1.5);
  }
  EXPECT_EQ(to_streams(ledger.peak()), 1);
}

TEST(Ledger, ALeaseBeyondTheHorizonStillCounts) {
  Ledger ledger(250ms);
  ledger.advance(kStart);
  Lease far = ledger.book({from_streams(2), kStart + 5h, kStart + 6h});
  ledger.advance(kStart + 5h + 1min);
  EXPECT_EQ(to_streams(ledger.peak()), 2);
  far = {};
  EXPECT_EQ(to_streams(ledger.peak()), 0);
}

TEST(Ledger, AgreesWithAddingUpEveryLease) {
  Random random(1);
  Ledger ledger(1s);
  Time now = kStart;
  const auto seconds = [&](int below) { return std::chrono::seconds(random.below(below)); };
  std::list<std::pair<Booking, Lease>> leases;
  for (int step = 0; step < 3000; ++step) {
    ledger.advance(now += seconds(40));  // the ring of slots goes round several times
    const Time from = now + seconds(2000);
    const Booking booking{from_streams(static_cast<double>(1 + random.below(5))), from,
                          from + 1s + seconds(2000)};
    leases.emplace_back(booking, ledger.book(booking));
    if (leases.size() > 40) leases.erase(std::next(leases.begin(), random.below(leases.size())));

    Rate peak;
    for (const auto& [one, lease] : leases) {
      const Time at = std::max(now, one.from);
      Rate sum;
      for (const auto& [other, its] : leases) {
        if (other.from <= at && at < other.until) sum += other.rate;
      }
      peak = std::max(peak, sum);
    }
    ASSERT_EQ(ledger.peak(), peak) << step;
  }
}

TEST(Budget, EachPriorityLeavesTheRoomOfThoseAboveIt) {
  Budget budget(from_streams(1000), {.pool = 0.03});
  budget.advance(kStart);
  budget.keep_for_failure(from_streams(100));
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kFailover)), 990);
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kControl)), 890);
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kNewcomer)), 863);

  budget.keep_for_paused(kOneStream);
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kNewcomer)), 862);
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kControl)), 890);
  budget.keep_for_paused({});
  EXPECT_EQ(to_streams(budget.ceiling(Priority::kNewcomer)), 863);
}

TEST(Budget, AStartTakesWhatIsFreeForAsLongAsItsLeadNeeds) {
  Budget budget(from_streams(10), {});
  budget.advance(kStart);
  const Lease playing = budget.book({from_streams(6)});
  const StartRate wanted{from_streams(1), from_streams(7)};
  const ByteCount lead = from_stream_seconds(2);
  const Start start = budget.start(kStart, lead, wanted);
  EXPECT_EQ(to_streams(start.rate), 4);
  EXPECT_EQ(start.until, kStart + 500ms);
  EXPECT_FALSE(budget.can_start(wanted));
  EXPECT_THROW(budget.start(kStart, lead, wanted), std::logic_error);
  budget.advance(start.until + 50ms);
  EXPECT_TRUE(budget.can_start(wanted));
}

}  // namespace
}  // namespace kvod::capacity
