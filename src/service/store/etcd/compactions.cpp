#include "service/store/etcd/compactions.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/core/error.h"

namespace kvod::store {
namespace {

double metric_in(std::string_view metrics, std::string_view name) {
  const std::string start = fmt::format("\netcd_debugging_mvcc_{} ", name);
  const std::size_t at = metrics.find(start);
  if (at == std::string_view::npos) throw Error("etcd has no metric {}", name);
  double value = 0;
  std::from_chars(metrics.data() + at + start.size(), metrics.data() + metrics.size(), value);
  return value;
}

}  // namespace

void Compactions::observe(std::string_view metrics) {
  const double revision = metric_in(metrics, "compact_revision");
  const double before = std::exchange(revision_, revision);
  if (before != 0 && revision != before) ++unfinished_;

  const auto finished = static_cast<std::uint64_t>(
      metric_in(metrics, "db_compaction_total_duration_milliseconds_count"));
  if (finished <= finished_) return;
  const std::uint64_t ended = finished - std::exchange(finished_, finished);
  const Seconds spent = (metric_in(metrics, "db_compaction_total_duration_milliseconds_sum") +
                         metric_in(metrics, "index_compaction_pause_duration_milliseconds_sum")) /
                        1e3;
  last_took_ = (spent - std::exchange(spent_, spent)) / static_cast<double>(ended);
  unfinished_ -= std::min(unfinished_, ended);
}

}  // namespace kvod::store
