#include "client/gateway/library.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/core/unicode.h"
#include "operate/office/next_up.h"
#include "protocol/auth/grant.h"
#include "service/access/rights.h"

namespace kvod::gateway {
namespace {

// Unicode gives these no plain form, though people type one.
std::string as_typed(std::string_view text) {
  return absl::StrReplaceAll(folded(text), {{"ł", "l"},
                                            {"ø", "o"},
                                            {"đ", "d"},
                                            {"ħ", "h"},
                                            {"ı", "i"},
                                            {"æ", "ae"},
                                            {"œ", "oe"},
                                            {"’", "'"},
                                            {"‘", "'"}});
}

// Each number follows the count of its digits, so that "part 2" sorts before "part 10".
std::string with_numbers_in_order(std::string_view name) {
  std::string key;
  while (!name.empty()) {
    const std::size_t digits = std::min(name.find_first_not_of("0123456789"), name.size());
    if (digits > 1 && name[0] == '0') {
      name.remove_prefix(1);
      continue;
    }
    if (digits > 0) key += {'0', static_cast<char>(digits)};
    key += name.substr(0, std::max<std::size_t>(digits, 1));
    name.remove_prefix(std::max<std::size_t>(digits, 1));
  }
  return key;
}

// A series stands where its own name would.
using Rank = std::tuple<std::string, std::uint32_t, std::uint32_t, std::string>;
Rank rank_of(const Title& title) {
  const About& about = title.about;
  const std::string name = with_numbers_in_order(canonical(title.name));
  if (about.series.empty()) return {name, 0, 0, ""};
  return {with_numbers_in_order(canonical(about.series)), about.season, about.episode, name};
}

}  // namespace

void Library::replace(const Directory& directory) {
  auto entries = std::make_shared<Entries>();
  for (Title& title : directory.on_offer()) {
    entries->by_name.push_back(
        {canonical(title.name), as_typed(title.name + ' ' + title.about.series), std::move(title)});
  }
  std::ranges::stable_sort(entries->by_name, {}, &Entry::name);
  std::multimap<Rank, const Entry*> ranked;
  for (const Entry& entry : entries->by_name) ranked.emplace(rank_of(entry.title), &entry);
  for (const auto& [rank, entry] : ranked) entries->as_listed.push_back(entry);
  for (const Entry& entry : entries->by_name) {
    if (office::is_an_episode(entry.title)) entries->episodes.push_back(&entry.title);
    if (entry.title.airing) entries->programmes.push_back(&entry.title);
  }
  std::ranges::stable_sort(entries->programmes, {}, [](const Title* title) {
    return std::tie(title->airing->channel, title->airing->starts);
  });
  for (const Title* episode : office::find_episodes(directory)) {
    if (episode->retired) {
      entries->episodes.push_back(&entries->retired_episodes.emplace_back(*episode));
    }
  }
  auto titles = directory.titles();
  const std::scoped_lock lock(mutex_);
  entries_ = std::move(entries);
  const Time now = std::chrono::steady_clock::now();
  std::erase_if(earlier_, [now](const auto& each) { return now >= each.second.kept_until; });
  for (const auto& [id, before] : titles_) {
    const auto after = titles.find(id);
    if (after == titles.end() || after->second.protection == before.protection) continue;
    earlier_.insert({id, {before.protection, now + auth::Grant::kLasts}});
  }
  titles_.swap(titles);
}

std::vector<std::optional<Protection>> Library::earlier_protections(TitleId id) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::optional<Protection>> found;
  for (auto [each, end] = earlier_.equal_range(id); each != end; ++each) {
    const auto& [protection, kept_until] = each->second;
    if (std::chrono::steady_clock::now() < kept_until) found.push_back(protection);
  }
  return found;
}

void Library::replace(const store::StopList& stop_list) {
  const std::scoped_lock lock(mutex_);
  stale_ = stop_list.stale ? ~store::Slices() : stop_list.stale_slices;
  orders_.clear();
  for (const auto& [subscriber, orders] : stop_list.orders) {
    if (orders.blocked_since || !orders.refunds.empty()) {
      orders_.emplace_hint(orders_.end(), subscriber, orders);
    }
  }
}

store::Orders Library::orders_of(SubscriberId subscriber) const {
  const std::scoped_lock lock(mutex_);
  const auto found = orders_.find(subscriber);
  return found == orders_.end() ? store::Orders{} : found->second;
}

std::shared_ptr<const std::vector<const Title*>> Library::episodes() const {
  const auto entries = snapshot();
  if (entries == nullptr) return std::make_shared<std::vector<const Title*>>();
  return {entries, &entries->episodes};
}

std::shared_ptr<const std::vector<const Title*>> Library::programmes() const {
  const auto entries = snapshot();
  if (entries == nullptr) return std::make_shared<std::vector<const Title*>>();
  return {entries, &entries->programmes};
}

std::optional<std::string> Library::why_not(const auth::Claim& claim, const Title& title,
                                            std::optional<auth::WallTime> now) const {
  if (const std::scoped_lock lock(mutex_); stale_[store::slice_of(claim.subscriber)]) {
    return std::nullopt;
  }
  const store::Orders orders = orders_of(claim.subscriber);
  auto refusal = access::check_rights(claim, title, &orders);
  if (!refusal && now) refusal = access::check_window(title, *now);
  return refusal ? std::optional(refusal->text) : std::nullopt;
}

std::shared_ptr<const Library::Entries> Library::snapshot() const {
  const std::scoped_lock lock(mutex_);
  return entries_;
}

std::optional<Title> Library::find(std::string_view name) const {
  const auto entries = snapshot();
  if (!entries) return std::nullopt;
  // A catalog from before names were normalized may hold one in both its forms.
  const auto same = std::ranges::equal_range(entries->by_name, canonical(name), {}, &Entry::name);
  if (same.empty()) return std::nullopt;
  const auto exact =
      std::ranges::find_if(same, [&](const Entry& e) { return e.title.name == name; });
  return (exact != same.end() ? *exact : same.front()).title;
}

std::optional<Title> Library::find(TitleId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = titles_.find(id);
  return found == titles_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<Title> Library::find_retired(std::string_view name) const {
  const std::string wanted = canonical(name);
  const std::scoped_lock lock(mutex_);
  const Title* last = nullptr;
  for (const auto& [id, title] : titles_) {
    const bool is_later = title.retired && (last == nullptr || title.retired_at > last->retired_at);
    if (is_later && canonical(title.name) == wanted) last = &title;
  }
  return last != nullptr ? std::optional(*last) : std::nullopt;
}

void Library::note_losses(const Directory& directory) {
  std::set<TitleId> lost;
  std::map<TitleId, std::vector<ServerId>> holders;
  for (const auto& [id, asset] : directory.titles()) {
    if (directory.is_a_lost_variant(asset)) lost.insert(id);
    holders.emplace(id, directory.copies_of(id));
  }
  const auto runs = [&](ServerId server) {
    return directory.servers.contains(server) && directory.inventories.contains(server);
  };
  const std::scoped_lock lock(mutex_);
  lost_.swap(lost);
  ruined_.clear();
  for (auto& [id, servers] : holders) {
    if (!servers.empty()) continue;
    servers = std::move(holders_[id]);
    if (!servers.empty() && std::ranges::all_of(servers, runs)) ruined_.insert(id);
  }
  holders_.swap(holders);
}

bool Library::is_ruined(TitleId asset) const {
  const std::scoped_lock lock(mutex_);
  return ruined_.contains(asset) && !lost_.contains(asset);
}

bool Library::has_lost(TitleId edition, std::size_t variant) const {
  const std::scoped_lock lock(mutex_);
  const auto found = titles_.find(edition);
  return found != titles_.end() && variant < found->second.variants.size() &&
         lost_.contains(found->second.variants[variant].id);
}

Title Library::complete(Title title) const {
  if (const std::optional<Title> listed = find(title.edition_id())) {
    if (listed->protection) title.protection = listed->protection;
    for (Variant& variant : title.variants) {
      const std::scoped_lock lock(mutex_);
      variant.is_lost = lost_.contains(variant.id) && variant.id != title.id;
    }
    title.subtitles = listed->subtitles;
    title.captions = listed->captions;
    const Variant* own = listed->find_variant(title.id);
    title.rate_kbps = own != nullptr ? own->rate_kbps : listed->rate_kbps;
  }
  return title;
}

Library::Matches Library::search(std::string_view words, std::size_t skip, std::size_t limit,
                                 const std::function<bool(const Title&)>& is_shown) const {
  const auto entries = snapshot();
  if (!entries) return {};
  const std::set<std::string> wanted = absl::StrSplit(as_typed(words), ' ', absl::SkipEmpty());
  Matches matches;
  for (const Entry* listed : entries->as_listed) {
    const Entry& entry = *listed;
    const auto is_in_name = [&](const std::string& word) {
      return entry.searchable.find(word) != std::string::npos;
    };
    if (!std::ranges::all_of(wanted, is_in_name) || (is_shown && !is_shown(entry.title))) continue;
    if (matches.total++ >= skip && matches.page.size() < limit) matches.page.push_back(entry.title);
  }
  return matches;
}

}  // namespace kvod::gateway
