#include "film/replication/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/core/inventory.h"
#include "base/core/random.h"
#include "film/replication/refill.h"

namespace kvod::replication {
namespace {

bool is_among(ServerId server, const std::vector<ServerId>& servers) {
  return std::ranges::count(servers, server) > 0;
}

}  // namespace

bool belongs_on(ServerId server, const Directory& directory, TitleId title) {
  return directory.find(title) != nullptr && is_among(server, directory.keepers(title));
}

bool is_lost_to(ServerId server, const Directory& directory, TitleId title) {
  const Title* listed = directory.find(title);
  const auto has_it = [&](const auto& told) { return told.second->films.contains(title); };
  return listed != nullptr && !listed->retired &&
         std::ranges::none_of(directory.inventories, has_it) &&
         belongs_on(server, directory, title);
}

void Keeper::follow(const Directory& directory, std::span<const TitleId> changed) {
  for (const TitleId title : placement_.affected(directory, changed)) {
    if (belongs_on(config_.self, directory, title)) {
      belonging_.insert(title);
    } else {
      belonging_.erase(title);
    }
  }
}

bool Keeper::tend(const Directory& directory, Time now, Throttle& throttle) {
  // Until this server has enrolled, the directory cannot say what belongs here.
  if (!directory.servers.contains(config_.self)) return false;
  Peers peers(directory, config_.keys);
  const std::vector<TitleId> surplus = drop_unlisted(directory, now);

  const std::vector<TitleId> missing = find_missing(directory);
  std::erase_if(retries_, [&](const auto& retry) { return assets_.holds(retry.first); });
  take_count(missing);
  const bool fetched = std::ranges::any_of(
      missing, [&](TitleId title) { return fetch(directory, title, now, peers, throttle); });
  take_count(missing);
  return fetched || std::ranges::any_of(surplus, [&](TitleId title) {
           return drop_surplus(directory, title, peers, throttle);
         });
}

Counters Keeper::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

// Returns the listed films that have been surplus for long enough.
std::vector<TitleId> Keeper::drop_unlisted(const Directory& directory, Time now) {
  std::map<TitleId, Time> unwanted;
  std::vector<TitleId> surplus;
  for (const TitleId title : assets_.list()) {
    const bool listed = directory.find(title) != nullptr;
    const bool purged = !listed && directory.purged.contains(title);
    if (belonging_.contains(title)) continue;
    if (listed && is_among(config_.self, directory.holders(title))) continue;
    if (directory.titles().empty() && !purged) continue;  // the catalog awaits its restore
    const Time since = unwanted_since_.try_emplace(title, now).first->second;
    unwanted[title] = since;
    if (listed && now - since >= kSurplusGrace) surplus.push_back(title);
    if (purged || (!listed && now - since >= kUnknownGrace)) drop(title);
  }
  unwanted_since_ = std::move(unwanted);
  return surplus;
}

// A holder may have damage that nobody has come upon, so each reads its copy through.
bool Keeper::drop_surplus(const Directory& directory, TitleId title, Peers& peers,
                          Throttle& throttle) {
  const std::vector<Peer*> holders = peers[directory.holders(title)];
  return holders.size() >= Title::kUsualCopies && assets_.may_delete() &&
         std::ranges::all_of(holders, [&](Peer* peer) { return peer->confirms(title); }) &&
         std::ranges::all_of(holders,
                             [&](Peer* peer) { return peer->verifies(title, throttle); }) &&
         drop(title);
}

bool Keeper::drop(TitleId title) {
  try {
    assets_.remove(title);
  } catch (const std::filesystem::filesystem_error&) {
    return false;  // the folder reports a disk that is read-only
  }
  spdlog::info("film {} is deleted, as it no longer belongs here", media::to_hex(title));
  const std::scoped_lock lock(mutex_);
  ++counters_.dropped;
  return true;
}

// Films that are down to their last copy come first, and then the most watched.
std::vector<TitleId> Keeper::find_missing(const Directory& directory) const {
  std::multimap<std::tuple<bool, double, std::size_t>, TitleId> by_urgency;
  for (const TitleId id : belonging_) {
    if (assets_.holds(id)) continue;
    const std::size_t copies = std::ranges::count_if(directory.copies_of(id), [&](ServerId server) {
      return !directory.inventories.at(server)->leaving;
    });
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

void Keeper::take_count(const std::vector<TitleId>& missing) {
  const std::size_t still_missing =
      std::ranges::count_if(missing, [&](TitleId title) { return !assets_.holds(title); });
  const std::scoped_lock lock(mutex_);
  counters_.missing = still_missing;
}

}  // namespace kvod::replication
