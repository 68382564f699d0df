#include "service/store/subscribers/record_ranges.h"

#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRangesAtOnce = 120;

keys::Hour hour_of(Date date) { return std::chrono::floor<std::chrono::hours>(date); }

// One for each hour that is kept, and one on either side for whatever is outside them.
std::vector<Json> candidates(Retention keep, std::optional<Date> from,
                             std::optional<SubscriberId> subscriber) {
  const keys::Hour end = hour_of(date_now()) + 2h;
  const keys::Hour oldest = hour_of(days_before(date_now(), keep.records_days));
  const keys::Hour first = from ? std::clamp(hour_of(*from), oldest, end) : oldest;
  std::vector<Json> ranges;
  if (first == oldest) ranges.push_back(keys_between(keys::kRecords, keys::records_in(first)));
  for (keys::Hour hour = first; hour < end; hour += 1h) {
    ranges.push_back(
        keys_under(subscriber ? keys::records_in(hour, *subscriber) : keys::records_in(hour)));
  }
  ranges.push_back(keys_between(keys::records_in(end), keys::records_in(keys::Hour::max())));
  return ranges;
}

}  // namespace

std::vector<Json> find_record_ranges(Client& client, Retention keep, std::optional<Date> from,
                                     std::optional<SubscriberId> subscriber) {
  const std::vector<Json> all = candidates(keep, from, subscriber);
  // Counting goes outside the log, where it would hold up the saves. This brings the member up to
  // date.
  client.commit({});
  std::vector<Json> occupied;
  for (std::size_t first = 0; first < all.size(); first += kRangesAtOnce) {
    std::vector<Json> counts;
    for (std::size_t i = first; i < std::min(all.size(), first + kRangesAtOnce); ++i) {
      Json range = all[i];
      range["count_only"] = true;
      counts.push_back(get(std::move(range)));
    }
    const Json results = client.call("/v3/kv/txn", {{"success", counts}}).at("responses");
    for (std::size_t i = 0; i < results.size(); ++i) {
      if (number_in(results[i].at("response_range"), "count") > 0) {
        occupied.push_back(all[first + i]);
      }
    }
  }
  return occupied;
}

}  // namespace kvod::store
