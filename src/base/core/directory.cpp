#include "base/core/directory.h"

#include <algorithm>
#include <functional>

#include "base/core/inventory.h"
#include "base/core/random.h"
#include "base/core/unicode.h"

namespace kvod {

const Title* Directory::current_edition(FilmKey film) const {
  const auto rank = [](const Title* title) {
    return std::pair(!title->retired, title->retired_at);
  };
  const Title* current = nullptr;
  for (auto [next, last] = by_film_.equal_range(film); next != last; ++next) {
    const Title* edition = find(next->second);
    if (current == nullptr || rank(edition) >= rank(current)) current = edition;
  }
  return current;
}

void Directory::put(Title title) {
  Title& entry = titles_[title.id];  // in place: sessions point at it
  unlist(entry);
  entry = std::move(title);
  if (entry.is_rendition()) return;
  if (!entry.retired) by_name_[entry.name] = entry.id;
  by_film_.emplace(entry.film_key(), entry.id);
  by_canonical_name_.emplace(canonical(entry.name), entry.id);
}

void Directory::erase(TitleId id) {
  constexpr std::size_t kMostErased = 1000;
  const Title* title = find(id);
  if (title == nullptr) return;
  unlist(*title);
  if (erased_.size() == kMostErased) erased_.pop_front();
  erased_.push_back(std::move(titles_.extract(id).mapped()));
  erased_.back().key = {};
}

const Title* Directory::find_even_if_erased(TitleId id) const {
  if (const Title* title = find(id); title != nullptr || !purged.contains(id)) return title;
  const auto erased = std::ranges::find(erased_, id, &Title::id);
  return erased == erased_.end() ? nullptr : &*erased;
}

void Directory::unlist(const Title& title) {
  const auto exact = by_name_.find(title.name);
  if (exact != by_name_.end() && exact->second == title.id) by_name_.erase(exact);
  const auto erase_own = [&](auto& index, const auto& key) {
    const auto [first, last] = index.equal_range(key);
    const auto own = std::find_if(first, last, [&](const auto& n) { return n.second == title.id; });
    if (own != last) index.erase(own);
  };
  erase_own(by_canonical_name_, canonical(title.name));
  erase_own(by_film_, title.film_key());
}

const Title* Directory::find(TitleId id) const {
  const auto found = titles_.find(id);
  return found == titles_.end() ? nullptr : &found->second;
}

TitleId Directory::edition_of(TitleId asset) const {
  const Title* title = find(asset);
  return title == nullptr ? asset : title->edition_id();
}

// The very spelling comes first, since an old catalog may have a title under each of two.
const Title* Directory::find(std::string_view name) const {
  if (const auto exact = by_name_.find(name); exact != by_name_.end()) return find(exact->second);
  const std::vector<const Title*> named = all_named(name);
  return named.empty() || named.front()->retired ? nullptr : named.front();
}

std::vector<const Title*> Directory::all_named(std::string_view name) const {
  std::vector<const Title*> named;
  for (auto [next, last] = by_canonical_name_.equal_range(canonical(name)); next != last; ++next) {
    named.push_back(find(next->second));
  }
  const auto retired = std::ranges::stable_partition(named, std::logical_not(), &Title::retired);
  std::ranges::stable_sort(retired, std::greater(), &Title::retired_at);
  return named;
}

std::vector<Title> Directory::on_offer() const {
  std::vector<Title> titles;
  titles.reserve(by_name_.size());
  for (const auto& [name, id] : by_name_) titles.push_back(titles_.at(id));
  return titles;
}

std::vector<ServerId> Directory::holders(TitleId id) const {
  std::vector<ServerId> stocked = copies_of(id);
  const std::size_t wanted = copies_wanted(id);
  if (stocked.empty()) return rank_servers(id, wanted);
  // A recording's new voters may rank below the stopped servers that they have replaced.
  const Title* title = find(id);
  const bool is_live = title != nullptr && title->timeline.extent.live_since;
  const std::size_t most = is_live ? stocked.size() : wanted;
  return best_of(id, std::move(stocked), most);
}

std::vector<ServerId> Directory::rank_servers(TitleId id, std::size_t most) const {
  std::vector<ServerId> all;
  all.reserve(servers.size());
  for (const auto& [server, address] : servers) all.push_back(server);
  return best_of(id, std::move(all), most);
}

std::vector<ServerId> Directory::keepers(TitleId id) const {
  const std::size_t wanted = copies_wanted(id);
  const auto cannot_take_it = [&](ServerId server) {
    const auto told = inventories.find(server);
    return told != inventories.end() && !told->second->takes_films &&
           !told->second->films.contains(id);
  };
  std::vector<ServerId> chosen = rank_servers(id, wanted);
  if (std::ranges::none_of(chosen, cannot_take_it)) return chosen;
  // The others are ranked anew, so that one that cannot take it uses no turn of its site.
  std::vector<ServerId> able = rank_servers(id);
  std::erase_if(able, cannot_take_it);
  std::erase_if(chosen, std::not_fn(cannot_take_it));
  std::ranges::copy(best_of(id, std::move(able), wanted), std::back_inserter(chosen));
  return chosen;
}

std::vector<ServerId> Directory::copies_of(TitleId id) const {
  std::vector<ServerId> stocked;
  for (const auto& [server, inventory] : inventories) {
    if (inventory->films.contains(id) && servers.contains(server)) stocked.push_back(server);
  }
  return stocked;
}

bool Directory::is_a_lost_variant(const Title& asset) const {
  const auto is_whole = [&](const Variant& variant) { return !copies_of(variant.id).empty(); };
  return std::ranges::any_of(asset.variants, is_whole) && copies_of(asset.id).empty();
}

bool Directory::lacks_an_asset_of(const Title& edition) const {
  return std::ranges::any_of(edition.assets_of_edition(),
                             [this](TitleId asset) { return copies_of(asset).empty(); });
}

double Directory::load_of(TitleId id) const {
  double load = 0;
  for (const auto& [server, inventory] : inventories) {
    if (servers.contains(server)) load += Inventory::number_for(id, inventory->load);
  }
  return load / Inventory::kWholeServer;
}

void Directory::learn_of_servers(const Directory& newer) {
  for (const auto& [server, address] : newer.servers) {
    sites.erase(server);
    inventories.erase(server);
  }
  sites.insert(newer.sites.begin(), newer.sites.end());
  inventories.insert(newer.inventories.begin(), newer.inventories.end());
  std::erase_if(inventories, [this](const auto& each) { return !servers.contains(each.first); });
}

std::size_t Directory::copies_wanted(TitleId id) const {
  const Title* title = find(id);
  std::size_t wanted = title != nullptr ? title->copies : Title::kUsualCopies;
  if (level >= Level::kTrial && title != nullptr && !title->timeline.extent.live_since) ++wanted;
  for (const auto& [server, inventory] : inventories) {
    wanted = std::max<std::size_t>(wanted, Inventory::number_for(id, inventory->copies_asked));
  }
  return wanted;
}

std::vector<ServerId> Directory::best_of(TitleId id, std::vector<ServerId> some,
                                         std::size_t most) const {
  struct Standing {
    bool leaving = false;
    std::size_t place_in_site = 0;
    std::uint64_t score = 0;
    ServerId server{};
    auto operator<=>(const Standing&) const = default;
  };
  std::vector<Standing> table;
  table.reserve(some.size());
  for (const ServerId server : some) {
    const auto told = inventories.find(server);
    const bool leaving = told != inventories.end() && told->second->leaving;
    table.push_back({leaving, 0, mix(mix(raw(id)) + raw(server)), server});
  }
  if (!sites.empty()) {
    std::sort(table.begin(), table.end());
    absl::flat_hash_map<std::string_view, std::size_t> seen;
    for (Standing& standing : table) {
      const auto site = sites.find(standing.server);
      if (site != sites.end()) standing.place_in_site = seen[site->second]++;
    }
  }
  some.resize(std::min(most, some.size()));
  std::partial_sort(table.begin(), table.begin() + std::ssize(some), table.end());
  for (std::size_t i = 0; i < some.size(); ++i) some[i] = table[i].server;
  return some;
}

std::vector<AccessId> Directory::hub_of(AccessId node) const {
  const auto self = access_nodes.find(node);
  if (self == access_nodes.end()) return {};
  std::vector<AccessId> hub;
  for (const auto& [id, entry] : access_nodes) {
    if (entry.hub == self->second.hub) hub.push_back(id);
  }
  return hub;
}

}  // namespace kvod
