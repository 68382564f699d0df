#include "film/replication/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/error.h"
#include "film/replication/refill.h"

namespace kvod::replication {

bool Keeper::tend(const Directory& directory, Time now, Throttle& throttle) {
  // Until this server has enrolled, the directory cannot say what belongs here.
  if (!directory.servers.contains(config_.self)) return false;
  // A catalog that is empty, and not by a purge, has been lost and awaits its restore.
  if (directory.titles().empty() && (retired_.empty() || any_on_view_)) {
    retired_.clear();
    unwanted_since_.clear();
    missing_ = 0;
    return false;
  }
  Peers peers(directory, config_.keys);
  const std::set<TitleId> on_disk = assets_.list();

  std::map<TitleId, Time> unwanted;
  for (const TitleId title : on_disk) {
    if (belongs_here(directory, title)) continue;
    const Time since = unwanted_since_.try_emplace(title, now).first->second;
    if (!may_drop(directory, title, now - since, peers)) {
      unwanted[title] = since;
      continue;
    }
    assets_.remove(title);
    ++dropped_;
    spdlog::info("film {} is deleted, as it no longer belongs here", media::to_hex(title));
  }
  unwanted_since_ = std::move(unwanted);

  std::vector<TitleId> missing;
  retired_.clear();
  for (const auto& [id, title] : directory.titles()) {
    if (title.retired) retired_.insert(id);
    if (!on_disk.contains(id)) assets_.check_index(id);  // was it deleted behind our back?
    if (!assets_.holds(id) && belongs_here(directory, id)) missing.push_back(id);
  }
  any_on_view_ = directory.titles().size() > retired_.size();
  missing_ = missing.size();
  return std::ranges::any_of(
      missing, [&](TitleId title) { return fetch(directory, title, now, peers, throttle); });
}

bool Keeper::belongs_here(const Directory& directory, TitleId title) const {
  return std::ranges::count(directory.keepers(title), config_.self) > 0;
}

bool Keeper::fetch(const Directory& directory, TitleId title, Time now, Peers& peers,
                   Throttle& throttle) {
  Retry& retry = retries_[title];
  if (now < retry.at) return false;
  std::vector<ServerId> sources = directory.rank_servers(title);
  std::erase(sources, config_.self);
  const std::string& name = directory.find(title)->name;
  try {
    refill(title, assets_.partial_path(title), peers[sources], throttle);
    assets_.install(title, assets_.partial_path(title));
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot refill \"{}\" yet: {}", name, error.what());
    retry.wait = std::clamp(2 * retry.wait, kFirstRetry, kLongestRetry);
    retry.at = now + retry.wait;
    return false;
  }
  spdlog::info("\"{}\" is refilled", name);
  retries_.erase(title);
  --missing_;
  ++refilled_;
  return true;
}

bool Keeper::may_drop(const Directory& directory, TitleId title, Duration unwanted_for,
                      Peers& peers) {
  if (directory.find(title) == nullptr) {
    return retired_.contains(title) || unwanted_for >= kUnknownGrace;
  }
  if (unwanted_for < kSurplusGrace) return false;
  try {
    return std::ranges::all_of(directory.holders(title),
                               [&](ServerId holder) { return peers[holder].holds(title); });
  } catch (const Error&) {
    return false;
  }
}

}  // namespace kvod::replication
