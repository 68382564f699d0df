#include "service/store/member/differences.h"

#include <algorithm>
#include <map>
#include <set>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceForAPage = 15s;
constexpr std::size_t kBytesToCompareAtOnce = 1 << 20;
constexpr std::size_t kFewestToCompare = 8;
constexpr std::size_t kMostToCompare = 1000;
constexpr std::uint64_t kMostKeysUndivided = 20'000;  // for each page, etcd walks the whole range

// Each page is read as it is now, since a large store takes longer than old values are kept.
struct Page {
  Entries entries;
  std::optional<std::string> last;  // if more follow
  std::size_t bytes = 1;
};

Page read_page(Client& member, const std::string& from, const std::string& until,
               std::size_t limit) {
  Json request = keys_between(from, until);
  request["limit"] = limit;
  const Json answer = member.call("/v3/kv/range", request);
  Page page;
  for (Entry& entry : entries_in(answer)) {
    if (answer.value("more", false)) page.last = entry.key;
    page.bytes += entry.value.size();
    page.entries.emplace(std::move(entry.key), std::move(entry.value));
  }
  return page;
}

std::size_t limit_after(const Page& page, std::size_t limit) {
  return std::clamp(limit * kBytesToCompareAtOnce / page.bytes, kFewestToCompare,
                    std::min(4 * limit, kMostToCompare));
}

std::vector<std::pair<std::string, std::string>> ranges_of_all_keys(Client& member) {
  const std::string no_bound(1, '\0');  // as etcd spells either end of all keys
  Json all = keys_between(no_bound, no_bound);
  all["count_only"] = true;
  std::vector<std::pair<std::string, std::string>> ranges;
  std::string from = no_bound;
  if (number_in(member.call("/v3/kv/range", all), "count") > kMostKeysUndivided) {
    for (const std::string& until : keys::divisions()) {
      ranges.emplace_back(std::exchange(from, until), until);
    }
  }
  ranges.emplace_back(from, no_bound);
  return ranges;
}

class Comparison {
 public:
  Comparison(const StoreConfig& config, std::size_t self, std::size_t other,
             const std::stop_token& stop)
      : own_(Client::of_member(config, self, kPatienceForAPage, stop)),
        other_(Client::of_member(config, other, kPatienceForAPage, stop)) {}

  Differences run() {
    for (const auto& [from, until] : ranges_of_all_keys(own_)) cover(from, until);
    return found_;
  }

 private:
  void cover(std::string from, const std::string& until) {
    for (std::size_t limit = kFewestToCompare;;) {
      const Page ours = read_page(own_, from, until, limit);
      const Page theirs = read_page(other_, from, until, limit);
      // A last key that is damaged can lie anywhere, so it must not lead back, or past the other's.
      std::set<std::string> ends;
      for (const Page* page : {&ours, &theirs}) {
        if (page->last && *page->last >= from) ends.insert(*page->last);
      }
      look_closer(ours.entries, theirs.entries, ends);
      look_closer(theirs.entries, ours.entries, ends);
      if (ends.empty()) return;
      from = *ends.begin() + '\0';
      limit = limit_after(ours, limit);
    }
  }

  void look_closer(const Entries& these, const Entries& those, const std::set<std::string>& ends) {
    for (const auto& [key, value] : these) {
      if (!ends.empty() && key > *ends.begin()) return;
      const auto twin = those.find(key);
      if (twin == those.end() || twin->second != value) compare_key(key);
    }
  }

  void compare_key(const std::string& key) {
    if (key.empty() || key == keys::kAudit) return;
    const auto read = [&](Client& member) {
      return entries_in(member.call("/v3/kv/range", one_key(key)));
    };
    const auto same = [](const std::vector<Entry>& these, const std::vector<Entry>& those) {
      return std::ranges::equal(these, those, [](const Entry& one, const Entry& another) {
        return one.key == another.key && one.value == another.value;
      });
    };
    const auto is_faulty = [&](const std::vector<Entry>& these, const std::vector<Entry>& those) {
      if (these.empty()) return false;
      return these[0].key != key ||
             (!is_intact(these[0].value) && !those.empty() && is_intact(those[0].value));
    };
    const std::vector<Entry> ours = read(own_);
    const std::vector<Entry> theirs = read(other_);
    if (same(ours, theirs) || !same(ours, read(own_))) return;  // it was being changed
    found_.any = true;
    found_.own_is_faulty |= is_faulty(ours, theirs);
    found_.other_is_faulty |= is_faulty(theirs, ours);
    if (theirs.empty()) note_unmatched(ours[0], only_own_);
    if (ours.empty()) note_unmatched(theirs[0], only_others_);
  }

  // A record's revision, the length of its key, and the hash of its value as that is stored.
  using Record = std::tuple<std::int64_t, std::size_t, std::size_t>;
  using Records = std::map<Record, bool>;  // whether each is misfiled

  void note_unmatched(const Entry& entry, Records& records) {
    const Record record(entry.revision, entry.key.size(),
                        std::hash<std::string>()(toggle_key_mark(entry.key, entry.value)));
    records[record] = is_misfiled(entry.value);
    if (!only_own_.contains(record) || !only_others_.contains(record)) return;
    found_.in_a_records_key = true;
    found_.own_is_faulty |= only_own_[record] && !only_others_[record];
    found_.other_is_faulty |= only_others_[record] && !only_own_[record];
  }

  Client own_;
  Client other_;
  Differences found_;
  Records only_own_;
  Records only_others_;
};

}  // namespace

Differences find_differences(const StoreConfig& config, std::size_t self, std::size_t other,
                             const std::stop_token& stop) {
  return Comparison(config, self, other, stop).run();
}

bool holds_damage(const StoreConfig& config, std::size_t member, const std::stop_token& stop) {
  Client client = Client::of_member(config, member, kPatienceForAPage, stop);
  for (auto [from, until] : ranges_of_all_keys(client)) {
    for (std::size_t limit = kFewestToCompare;;) {
      const Page page = read_page(client, from, until, limit);
      if (std::ranges::any_of(page.entries, shows_damage, &Entries::value_type::second)) {
        return true;
      }
      if (!page.last) break;
      if (*page.last < from) return true;
      from = *page.last + '\0';
      limit = limit_after(page, limit);
    }
  }
  return false;
}

}  // namespace kvod::store
