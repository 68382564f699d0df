#include "film/replication/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/core/random.h"
#include "film/replication/refill.h"

namespace kvod::replication {
namespace {

bool is_among(ServerId server, const std::vector<ServerId>& servers) {
  return std::ranges::count(servers, server) > 0;
}

}  // namespace

bool Keeper::tend(const Directory& directory, Time now, Throttle& throttle) {
  // Until this server has enrolled, the directory cannot say what belongs here.
  if (!directory.servers.contains(config_.self)) return false;
  Peers peers(directory, config_.keys);
  drop_surplus(directory, now, peers);

  const std::vector<TitleId> missing = find_missing(directory);
  std::erase_if(retries_, [&](const auto& retry) { return assets_.holds(retry.first); });
  take_count(directory, missing);
  const bool fetched = std::ranges::any_of(
      missing, [&](TitleId title) { return fetch(directory, title, now, peers, throttle); });
  take_count(directory, missing);
  return fetched;
}

Counters Keeper::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

bool Keeper::belongs_here(const Directory& directory, TitleId title) const {
  return directory.find(title) != nullptr && is_among(config_.self, directory.keepers(title));
}

void Keeper::drop_surplus(const Directory& directory, Time now, Peers& peers) {
  std::map<TitleId, Time> unwanted;
  for (const TitleId title : assets_.list()) {
    const bool listed = directory.find(title) != nullptr;
    const bool purged = !listed && directory.purged.contains(title);
    if (belongs_here(directory, title)) continue;
    if (listed && is_among(config_.self, directory.holders(title))) continue;
    if (directory.titles().empty() && !purged) continue;  // the catalog awaits its restore
    const Time since = unwanted_since_.try_emplace(title, now).first->second;
    unwanted[title] = since;
    if (!purged && !may_drop(directory, title, now - since, peers)) continue;
    try {
      assets_.remove(title);
    } catch (const std::filesystem::filesystem_error&) {
      continue;  // the folder reports a disk that is read-only
    }
    spdlog::info("film {} is deleted, as it no longer belongs here", media::to_hex(title));
    const std::scoped_lock lock(mutex_);
    ++counters_.dropped;
  }
  unwanted_since_ = std::move(unwanted);
}

bool Keeper::may_drop(const Directory& directory, TitleId title, Duration unwanted_for,
                      Peers& peers) {
  if (directory.find(title) == nullptr) return unwanted_for >= kUnknownGrace;
  const std::vector<ServerId> holders = directory.holders(title);
  if (unwanted_for < kSurplusGrace || holders.size() < directory.keepers(title).size()) {
    return false;
  }
  return std::ranges::all_of(peers[holders], [&](Peer* peer) { return peer->confirms(title); });
}

// Films that are down to their last copy come first, and then the most watched.
std::vector<TitleId> Keeper::find_missing(const Directory& directory) const {
  std::multimap<std::tuple<bool, double, std::size_t>, TitleId> by_urgency;
  for (const auto& [id, title] : directory.titles()) {
    if (assets_.holds(id) || !belongs_here(directory, id)) continue;
    const std::size_t copies = directory.copies_of(id).size();
    by_urgency.insert({{copies > 1, -directory.load_of(id), copies}, id});
  }
  std::vector<TitleId> missing;
  missing.reserve(by_urgency.size());
  for (const auto& [urgency, id] : by_urgency) missing.push_back(id);
  return missing;
}

// Those that have it whole come first, in an order of this server's own, so that the work is
// spread. Any other may still have some good blocks.
std::vector<ServerId> Keeper::sources_of(const Directory& directory, TitleId title) const {
  const std::vector<ServerId> copies = directory.copies_of(title);
  std::vector<ServerId> sources = directory.rank_servers(title);
  std::erase(sources, config_.self);
  std::ranges::sort(sources, {}, [&](ServerId server) {
    return std::pair(!is_among(server, copies),
                     mix(mix(raw(title) + raw(config_.self)) + raw(server)));
  });
  return sources;
}

bool Keeper::fetch(const Directory& directory, TitleId title, Time now, Peers& peers,
                   Throttle& throttle) {
  Retry& retry = retries_[title];
  const std::vector<ServerId> copies = directory.copies_of(title);
  if (now < retry.at && copies == retry.copies) return false;
  const std::vector<Peer*> sources = peers[sources_of(directory, title)];
  const std::filesystem::path path = assets_.partial_path(title);
  const std::string& name = directory.find(title)->name;
  try {
    const media::AssetIndex index = find_index(title, path, sources);
    if (!std::filesystem::exists(path)) assets_.require_room(index.file_bytes());
    refill(index, path, sources, throttle);
    assets_.install(title, path);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot refill \"{}\" yet: {}", name, error.what());
    const Duration wait = std::clamp(2 * retry.wait, kFirstRetry, kLongestRetry);
    retry = {now + wait, wait, copies};
    return false;
  }
  spdlog::info("\"{}\" is refilled", name);
  const std::scoped_lock lock(mutex_);
  ++counters_.refilled;
  return true;
}

void Keeper::take_count(const Directory& directory, const std::vector<TitleId>& missing) {
  std::size_t still_missing = 0;
  std::set<std::string> lost;
  for (const TitleId id : missing) {
    if (assets_.holds(id)) continue;
    ++still_missing;
    const Title& title = *directory.find(id);
    if (retries_.contains(id) && !title.retired && directory.copies_of(id).empty()) {
      lost.insert(title.name);
    }
  }
  const std::scoped_lock lock(mutex_);
  counters_.missing = still_missing;
  counters_.lost = std::move(lost);
}

}  // namespace kvod::replication
