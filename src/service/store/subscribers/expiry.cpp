#include "service/store/subscribers/expiry.h"

#include <spdlog/spdlog.h>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/households.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using std::chrono::floor;

constexpr std::size_t kKeysAtOnce = 400;
constexpr std::size_t kChangesAtOnce = 100;
constexpr Duration kRest = 50ms;  // for the saves
constexpr int kSlicesBetweenSeats = 16;

// Does to each key under the prefix whatever operations `change` gives, unless its value has moved.
void sweep(Client& client, std::string_view prefix,
           const std::function<std::vector<Json>(const Entry&)>& change) {
  std::vector<Json> attempts;
  const auto flush = [&] {
    client.commit(std::exchange(attempts, {}));
    rest({}, kRest);
  };
  client.scan(prefix, 0, [&](const Entry& entry) {
    if (!is_intact(entry.value)) return;
    std::vector<Json> operations = change(entry);
    if (operations.empty()) return;
    attempts.push_back(when({has_value(entry.key, entry.value)}, std::move(operations)));
    if (attempts.size() == kChangesAtOnce) flush();
  });
  if (!attempts.empty()) flush();
}

// All slices have their turn in a day, or in a tenth of the shortest time that anything is kept.
std::chrono::milliseconds time_for_a_slice(Retention keep) {
  double days = std::min(1.0, keep.records_days / 10);
  if (keep.positions_days > 0) days = std::min(days, keep.positions_days / 10);
  return std::max(20ms, (Date{} - days_before({}, days)) / keys::kSlices);
}

}  // namespace

void expire_records(Client& client, Date began_before) {
  const std::string until = keys::records_in(floor<std::chrono::hours>(began_before));
  Json oldest = keys_between(keys::kRecords, until);
  oldest.update({{"limit", kKeysAtOnce}, {"keys_only", true}});
  do {
    const std::vector<Entry> some = entries_in(client.call("/v3/kv/range", oldest));
    if (some.empty()) return;
    client.commit({erase(keys_between(some.front().key, some.back().key + '\0'))});
  } while (rest({}, kRest));
}

void expire_positions(Client& client, int slice, Date saved_before, Date now) {
  sweep(client, keys::slice(slice), [&](const Entry& entry) -> std::vector<Json> {
    ViewingRecord record = decode_viewing(entry.value);
    if (record.saved_at == std::chrono::sys_seconds{}) {
      record.saved_at = floor<std::chrono::seconds>(now);
    } else if (record.saved_at >= saved_before || (!record.frame && !record.bookmarks.empty())) {
      return {};
    } else if (record.bookmarks.empty()) {
      return {erase(one_key(entry.key))};
    } else {
      record.frame.reset();
    }
    record.left_open = false;
    return {put(entry.key, encode(record))};
  });
}

void expire_seats(Client& client, Date now) {
  sweep(client, keys::kHouseholds, [&](const Entry& entry) -> std::vector<Json> {
    const Household before = decode_household(entry.value);
    Household after = before;
    after.expire(now);
    if (after == before) return {};
    return write_household(SubscriberId{keys::id_in(entry.key)}, before, after);
  });
}

Date agree_on_date(Client& client, std::size_t members, std::size_t self, Date own) {
  client.commit({put(fmt::format("{}{}", keys::kClocks, self), encode(own))});
  std::vector<Date> dates(members);
  client.scan(keys::kClocks, 0, [&](const Entry& entry) {
    dates.at(keys::id_in(entry.key)) = decode_date(entry.value);
  });
  std::ranges::sort(dates);
  return dates[members / 2];
}

void run_expiry(const StoreConfig& config, std::size_t self, const std::stop_token& stop) {
  Client client(config, 10s, stop);
  const std::size_t members = config.members.size();
  const std::chrono::milliseconds turn = time_for_a_slice(config.keep);
  // It begins where the clock says, so that restarts do not keep it from the last slices.
  for (auto step = date_now().time_since_epoch() / turn; rest(stop, turn); ++step) {
    const auto slice = static_cast<int>(step % keys::kSlices);
    if (slice % members != self) continue;
    try {
      const Date now = agree_on_date(client, members, self, date_now());
      if (now == Date{}) continue;
      expire_records(client, days_before(now, config.keep.records_days));
      if (config.keep.positions_days > 0) {
        expire_positions(client, slice, days_before(now, config.keep.positions_days), now);
      }
      if (slice % kSlicesBetweenSeats == 0) expire_seats(client, now);
    } catch (const std::exception& error) {
      spdlog::debug("store: nothing expires this time: {}", error.what());
    }
  }
}

}  // namespace kvod::store
