#include "service/server/disk_meter.h"

#include <gtest/gtest.h>

#include "base/core/due_queue.h"

namespace kvod::server {
namespace {

using namespace std::chrono_literals;

// A hundred reads a second, of which every `nth` takes `slow`.
struct Disk {
  void run(Duration length, int nth = 1, Duration slow = 5ms) {
    for (const Time until = now + length; now < until; now += 10ms) {
      meter.began(now);
      reads.add(now + (++count % nth == 0 ? slow : 5ms), now);
      while (reads.next() <= now) meter.finished(reads.take(), 1000);
      meter.advance(now);
    }
  }

  Time now{1s};
  int count = 0;
  DueQueue<Time> reads;
  DiskMeter meter{400'000};
};

TEST(DiskMeter, AHungDiskHasNoCapacityUntilItReadsInTimeAgain) {
  Disk disk;
  disk.run(2s);
  disk.run(1300ms, 1, 5s);
  EXPECT_EQ(disk.meter.capacity(), 0);
  disk.run(20s, 1, 5s);
  EXPECT_EQ(disk.meter.capacity(), 0) << "reads that come late prove nothing";
  disk.run(6s);
  EXPECT_FALSE(disk.meter.is_limited());
}

TEST(DiskMeter, ASlowDiskHasWhatComesInTime) {
  Disk disk;
  disk.run(5s, 2, 5s);
  EXPECT_NEAR(disk.meter.capacity(), 45'000, 5000);
}

TEST(DiskMeter, AFewSlowReadsChangeNothing) {
  Disk disk;
  disk.run(20s, 50, 1h);
  EXPECT_FALSE(disk.meter.is_limited());
}

}  // namespace
}  // namespace kvod::server
