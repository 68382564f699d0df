#include "service/store/subscribers/expiry.h"

#include <spdlog/spdlog.h>

#include "base/os/entropy.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/households.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/client_link.h"
#include "service/store/subscribers/record_log.h"
#include "service/store/subscribers/record_ranges.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using std::chrono::floor;

constexpr std::size_t kKeysAtOnce = 400;
constexpr std::size_t kChangesAtOnce = 100;
constexpr std::size_t kBytesAtOnce = 64 << 10;
constexpr Duration kRest = 50ms;  // for the saves
constexpr int kSlicesBetweenSeats = 16;

// Sends changes in small transactions, with a rest after each.
class Trickle {
 public:
  explicit Trickle(Client& client) : client_(client) {}

  void add(Json operation, std::size_t keys = 1, std::size_t bytes = 0) {
    operations_.push_back(std::move(operation));
    keys_ += keys;
    bytes_ += bytes;
    if (keys_ >= kChangesAtOnce || bytes_ >= kBytesAtOnce) flush();
  }

  void flush() {
    if (operations_.empty()) return;
    client_.commit(std::exchange(operations_, {}));
    keys_ = bytes_ = 0;
    rest({}, kRest);
  }

 private:
  Client& client_;
  std::vector<Json> operations_;
  std::size_t keys_ = 0;
  std::size_t bytes_ = 0;
};

void tidy(Client& client, const Json& range, const Bundle::Decide& decide) {
  Trickle changes(client);
  for (bool more = true; std::exchange(more, false); changes.flush()) {
    for (const Bundle& bundle : bundles_in(client.read_all(range))) {
      if (!serves(client, bundle.pack.key)) continue;
      std::optional<Bundle::Revision> revision;
      try {
        revision = bundle.revise(decide);
      } catch (const Error& error) {
        spdlog::debug("store: {} is left as it is: {}", bundle.pack.key, error.what());
      }
      if (!revision) continue;
      more |= revision->keys > Bundle::kMostKeysAtOnce;
      changes.add(std::move(revision->operation), revision->keys, revision->bytes);
    }
  }
}

// Returns what is left of its value.
std::string expire_position(const std::string& value, Date saved_before, Date now) {
  const ViewingRecord before = decode_viewing(value);
  ViewingRecord record = before;
  record.places.expire(saved_before, now);
  if (record.bookmarks.empty() && record.last_used() < saved_before) return "";
  return record == before ? value : encode(record);
}

// All slices have their turn in a day, or in a tenth of the shortest time that anything is kept.
std::chrono::milliseconds time_for_a_round(Retention keep) {
  double days = std::min(1.0, keep.records_days / 10);
  if (keep.positions_days > 0) days = std::min(days, keep.positions_days / 10);
  return Date{} - days_before({}, days);
}

}  // namespace

void expire_records(Client& client, Date began_before) {
  const std::string until = keys::records_in(floor<std::chrono::hours>(began_before));
  Json oldest = keys_between(keys::kRecords, until);
  oldest.update({{"limit", kKeysAtOnce}, {"keys_only", true}});
  do {
    const std::vector<Entry> some =
        entries_in(client.look_up({get(oldest)}).at(0).at("response_range"));
    if (some.empty()) return;
    client.commit(
        {erase(keys_between(some.front().key, some.back().key + '\0')),
         erase(keys_between(keys::kPackedUntil, std::string(keys::kPackedUntil) + until))});
  } while (rest({}, kRest));
}

void pack_records(Client& client, Retention keep, Date now) {
  const std::vector<std::string> folders = find_unpacked_hours(client, keep, now - kColdAfter);
  if (folders.empty()) return;
  YieldingLink link(client);
  Issuer issuer(link, client.deed().value_or(decode_deed("", 0, 1)), now, os::fresh_seed());
  for (const std::string& folder : folders) issuer.take_loose(folder);
  issuer.finish();
  for (const std::string& folder : folders) {
    raise_packed_until(client, folder, now);
    tidy(client, keys_under(folder), [&](const std::string&, const std::string& value) {
      const Bill bill = decode_bill(value);
      return Bundle::Fate{value, bill.total().date() <= now && issuer.is_settled(bill)};
    });
  }
}

void expire_log(Client& client, int slice, Date began_before) {
  if (!serves(client, keys::log_head(slice))) return;
  YieldingLink link(client);
  strike_from_log(link, slice, [=](const SessionName& name) { return name.began < began_before; });
}

void tidy_viewings(Client& client, int slice, Retention keep, Date now) {
  const Date cold_before = now - std::min<Date::duration>(kColdAfter, time_for_a_round(keep));
  tidy(client, keys_under(keys::slice(slice)), [&](const std::string&, const std::string& value) {
    const bool cold = decode_viewing(value).last_used() < cold_before;
    if (keep.positions_days == 0) return Bundle::Fate{value, cold};
    return Bundle::Fate{expire_position(value, days_before(now, keep.positions_days), now), cold};
  });
}

void expire_seats(Client& client, Date now) {
  Trickle changes(client);
  client.scan(keys::kHouseholds, 0, [&](const Entry& entry) {
    if (!is_intact(entry.value) || !serves(client, entry.key)) return;
    const Household before = decode_household(entry.value);
    Household after = before;
    after.expire(now);
    if (after == before) return;
    changes.add(when({has_value(entry.key, entry.value)},
                     write_household(SubscriberId{keys::id_in(entry.key)}, before, after)));
  });
  changes.flush();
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
  const std::chrono::milliseconds turn =
      std::max(20ms, time_for_a_round(config.keep) / keys::kSlices);
  // It begins where the clock says, so that restarts do not keep it from the last slices.
  for (auto step = date_now().time_since_epoch() / turn; rest(stop, turn); ++step) {
    const auto slice = static_cast<int>(step % keys::kSlices);
    if (slice % members != self) continue;
    try {
      hold_own_deed(client, config);
      const Date now = agree_on_date(client, members, self, date_now());
      if (now == Date{}) continue;
      expire_records(client, days_before(now, config.keep.records_days));
      expire_log(client, slice, days_before(now, config.keep.records_days));
      tidy_viewings(client, slice, config.keep, now);
      pack_records(client, config.keep, now);
      if (slice % kSlicesBetweenSeats != 0) continue;
      expire_seats(client, now);
      Router store(config, 10s, stop);
      expire_orders(client, store, now);
    } catch (const std::exception& error) {
      spdlog::debug("store: nothing expires this time: {}", error.what());
    }
  }
}

}  // namespace kvod::store
