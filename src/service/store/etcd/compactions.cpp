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

void Compactions::observe(Time now, std::string_view metrics) {
  const auto compacted = static_cast<std::int64_t>(metric_in(metrics, "compact_revision"));
  if (revisions_.empty() || compacted != ordered_.revision) {
    if (!revisions_.empty()) ++unfinished_;
    ordered_ = {now, compacted};
  }
  revisions_.push_back({now, static_cast<std::int64_t>(metric_in(metrics, "current_revision"))});
  while (revisions_.size() > 1 && revisions_[1].at <= now - kOldValuesKept) revisions_.pop_front();

  const auto finished = static_cast<std::uint64_t>(
      metric_in(metrics, "db_compaction_total_duration_milliseconds_count"));
  if (finished <= finished_) return;
  const std::uint64_t ended = finished - std::exchange(finished_, finished);
  const auto mean_since = [&](Seconds& spent, std::string_view name) {
    const Seconds before = std::exchange(spent, metric_in(metrics, name) / 1e3);
    return (spent - before) / static_cast<double>(ended);
  };
  last_index_walk_ =
      mean_since(spent_on_index_, "index_compaction_pause_duration_milliseconds_sum");
  last_took_ = last_index_walk_ +
               mean_since(spent_on_database_, "db_compaction_total_duration_milliseconds_sum");
  unfinished_ -= std::min(unfinished_, ended);
}

std::optional<std::int64_t> Compactions::due(Time now) const {
  const Duration period =
      std::max(kOldValuesKept, kPeriodInIndexWalks * to_duration(last_index_walk_));
  if (revisions_.empty() || unfinished_ > 0 || now < ordered_.at + period) return std::nullopt;
  const std::int64_t revision = revisions_.front().revision;
  return revision > ordered_.revision ? std::optional(revision) : std::nullopt;
}

Seconds Compactions::length(Time now) const {
  return std::max(last_took_, unfinished_ > 0 ? to_seconds(now - ordered_.at) : 0);
}

}  // namespace kvod::store
