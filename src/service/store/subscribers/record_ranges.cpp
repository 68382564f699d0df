#include "service/store/subscribers/record_ranges.h"

#include <set>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRangesAtOnce = 120;

keys::Hour hour_of(Date date) { return std::chrono::floor<std::chrono::hours>(date); }

// The hours that are kept, and a range on either side for whatever is outside them.
struct Span {
  explicit Span(Retention keep) {
    const keys::Hour end = hour_of(date_now()) + 2h;
    const keys::Hour first = hour_of(days_before(date_now(), keep.records_days));
    before = keys_between(keys::kRecords, keys::records_in(first));
    for (keys::Hour hour = first; hour < end; hour += 1h) hours.push_back(hour);
    after = keys_between(keys::records_in(end), keys::records_in(keys::Hour::max()));
  }

  Json before;
  std::vector<keys::Hour> hours;
  Json after;
};

// These reads bypass Raft's log, in which they would hold up the saves. Ranges 2n and 2n + 1 share
// a transaction, so that loose keys and their pack can be read at one revision.
void read_each(Client& client, const std::vector<Json>& ranges,
               const std::function<void(std::size_t, const Json& answer)>& visit) {
  static_assert(kRangesAtOnce % 2 == 0);
  client.commit({});  // brings the member up to date
  for (std::size_t first = 0; first < ranges.size(); first += kRangesAtOnce) {
    std::vector<Json> reads;
    for (std::size_t i = first; i < std::min(ranges.size(), first + kRangesAtOnce); ++i) {
      reads.push_back(get(ranges[i]));
    }
    const Json results = client.look_up(reads);
    for (std::size_t i = 0; i < reads.size(); ++i) {
      visit(first + i, results.at(i).at("response_range"));
    }
  }
}

std::vector<std::size_t> which_have_keys(Client& client, std::vector<Json> ranges) {
  for (Json& range : ranges) range["count_only"] = true;
  std::vector<std::size_t> occupied;
  read_each(client, ranges, [&](std::size_t index, const Json& answer) {
    if (number_in(answer, "count") > 0) occupied.push_back(index);
  });
  return occupied;
}

// In this order, a record that is packed meanwhile is seen loose, or has raised its hour's date.
std::set<std::string> find_hours_over_before(Client& client, Retention keep, Date date) {
  const std::vector<std::string> unpacked = find_unpacked_hours(client, keep, date);
  std::set<std::string> folders;
  client.scan(keys::kPackedUntil, 0, [&](const Entry& entry) {
    std::string folder = entry.key.substr(keys::kPackedUntil.size());
    if (folder < keys::records_in(hour_of(date)) && is_intact(entry.value) &&
        decode_date(entry.value) < date) {
      folders.insert(std::move(folder));
    }
  });
  for (const std::string& folder : unpacked) folders.erase(folder);
  return folders;
}

}  // namespace

std::vector<Json> find_record_ranges(Router& store, Retention keep, std::optional<Date> since) {
  const Span span(keep);
  std::map<std::string, Json> occupied;  // by their first keys
  store.in_every_slice([&](Client& client, const Slices&) {
    const auto over =
        since ? find_hours_over_before(client, keep, *since) : std::set<std::string>();
    std::vector<Json> all;
    all.push_back(span.before);
    for (const keys::Hour hour : span.hours) {
      const std::string folder = keys::records_in(hour);
      if (!over.contains(folder)) all.push_back(keys_under(folder));
    }
    all.push_back(span.after);
    for (const std::size_t index : which_have_keys(client, all)) {
      occupied[bytes_in(all[index], "key")] = all[index];
    }
  });
  std::vector<Json> ranges;
  ranges.reserve(occupied.size());
  for (auto& [first, range] : occupied) ranges.push_back(std::move(range));
  return ranges;
}

std::vector<std::string> find_unpacked_hours(Client& client, Retention keep, Date until) {
  std::vector<std::string> folders;
  std::vector<Json> loose;
  for (const keys::Hour hour : Span(keep).hours) {
    if (hour >= hour_of(until)) break;
    const std::string& folder = folders.emplace_back(keys::records_in(hour));
    loose.push_back(keys_between(folder, folder + keys::kPackMark));
  }
  std::vector<std::string> unpacked;
  for (const std::size_t index : which_have_keys(client, loose)) unpacked.push_back(folders[index]);
  return unpacked;
}

std::vector<std::string> find_packed_hours(Client& client, Retention keep) {
  const std::vector<keys::Hour> hours = Span(keep).hours;
  std::vector<Json> packs;
  packs.reserve(hours.size());
  for (const keys::Hour hour : hours) {
    packs.push_back(keys_under(keys::records_in(hour) + keys::kPackMark));
  }
  std::vector<std::string> folders;
  for (const std::size_t index : which_have_keys(client, packs)) {
    folders.push_back(keys::records_in(hours[index]));
  }
  return folders;
}

void raise_packed_until(Client& client, const std::string& folder, Date date) {
  const std::string key = std::string(keys::kPackedUntil) + folder;
  while (true) {
    const std::string value = client.read(key).value_or(Entry{}).value;
    if (!value.empty() && is_intact(value) && decode_date(value) >= date) return;
    client.commit({when({has_value(key, value)}, {put(key, encode(date))})});
  }
}

std::vector<Entry> read_records_near(Client& client, Retention keep, SubscriberId subscriber) {
  const Span span(keep);
  std::vector<Entry> entries;
  const auto add = [&](std::vector<Entry> more) {
    std::ranges::move(more, std::back_inserter(entries));
  };
  std::vector<Json> ranges;
  for (const keys::Hour hour : span.hours) {
    const std::string own = keys::records_in(hour, subscriber);
    const std::string pack = keys::pack_of(own);
    ranges.insert(ranges.end(), {keys_under(own), one_key(pack.empty() ? own : pack)});
  }
  read_each(client, ranges, [&](std::size_t, const Json& answer) { add(entries_in(answer)); });
  add(client.read_all(span.before));
  add(client.read_all(span.after));
  return entries;
}

}  // namespace kvod::store
