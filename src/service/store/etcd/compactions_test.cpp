#include "service/store/etcd/compactions.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace kvod::store {
namespace {

std::string metrics(double ordered_up_to, int finished) {
  return fmt::format(
      "#\n{0}compact_revision {1}\n{0}db_compaction_total_duration_milliseconds_sum {2}\n"
      "{0}db_compaction_total_duration_milliseconds_count {3}\n"
      "{0}index_compaction_pause_duration_milliseconds_sum {4}\n",
      "etcd_debugging_mvcc_", ordered_up_to, 150'000 * finished, finished, 5000 * finished);
}

TEST(Compactions, OneWaitsOnlyIfItIsOrderedBeforeTheLastHasEnded) {
  Compactions compactions;
  const auto waiting_at = [&](double revision, int finished) {
    compactions.observe(metrics(revision, finished));
    return compactions.waiting();
  };
  EXPECT_EQ(waiting_at(500, 0), 0);
  EXPECT_EQ(waiting_at(500, 1), 0);  // one that etcd took up again at its start
  EXPECT_EQ(waiting_at(1.2e20, 1), 0);
  EXPECT_EQ(waiting_at(1.3e20, 1), 1);
  EXPECT_EQ(waiting_at(1.4e20, 2), 1);
  EXPECT_EQ(compactions.last_took(), 155);
  EXPECT_EQ(waiting_at(1.4e20, 4), 0);
}

}  // namespace
}  // namespace kvod::store
