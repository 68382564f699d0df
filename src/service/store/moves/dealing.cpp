#include "service/store/moves/dealing.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {
namespace {

using Stage = Deed::Departure::Stage;

// Of equal epochs, a group's word about itself wins, and then the lower group, as in SliceMap.
Deed::Owner latest_owner(const Deeds& deeds, int slice) {
  const auto rank = [slice](const Deeds::value_type& each) {
    return std::tuple(each.second.owners[slice].epoch, each.second.holds(slice));
  };
  return std::ranges::max_element(deeds, {}, rank)->second.owners[slice];
}

// This also completes a move whose heir has begun to serve.
void yield_to_later_owners(Deed& deed, const Deeds& deeds) {
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    const Deed::Owner latest = latest_owner(deeds, slice);
    if (latest.group != deed.group && deed.holds(slice)) deed.owners[slice] = latest;
  }
  if (!deed.departure) return;
  deed.departure->slices &= deed.held();
  if (deed.departure->slices.none()) deed.departure.reset();
}

// A fence is lifted only on the heir's word that it has not begun to serve.
void call_off_departure(Deed& deed, const Deeds& deeds) {
  if (!deed.departure) return;
  if (deed.departure->stage == Stage::kFenced) {
    if (!deeds.contains(deed.departure->heir)) return;
    for (int slice = 0; slice < keys::kSlices; ++slice) {
      if (deed.departure->slices[slice]) deed.owners[slice].epoch += kEpochsForALiftedFence;
    }
  }
  deed.departure.reset();
}

// A group that has lost its deed is given what the others say that it had. A slice that no deed
// names has never left group 0.
void adopt_strays(Deeds& deeds) {
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    const Deed::Owner latest = latest_owner(deeds, slice);
    const auto owner = deeds.find(latest.group == Deed::kNobody ? 0 : latest.group);
    if (owner == deeds.end() ||
        (owner->second.holds(slice) && owner->second.owners[slice] == latest)) {
      continue;
    }
    owner->second.owners[slice] = {owner->first, latest.epoch + 1};
  }
}

// Whoever has an old cluster file would take the slices of the groups that it lacks for strays.
bool know_of_other_groups(const Deeds& deeds) {
  return std::ranges::any_of(
      deeds, [&](const auto& each) { return each.second.groups_known > deeds.size(); });
}

std::size_t share_of(std::uint32_t group, std::size_t groups) {
  if (groups == 1) return keys::kSlices;
  return group == 0 ? 0 : (keys::kSlices + groups - 1 - group) / (groups - 1);
}

}  // namespace

// A move into a group that was added later outranks all that a mover with an older cluster file
// can do, even once every group in that file has lost its deed.
std::uint64_t epoch_after_a_move(std::uint64_t epoch, std::size_t groups) {
  return std::max<std::uint64_t>(epoch, std::uint64_t{groups} << 32) + kEpochsForAMove;
}

Deeds settled(const Deeds& deeds, std::size_t groups) {
  Deeds after = deeds;
  for (auto& [group, deed] : after) {
    yield_to_later_owners(deed, deeds);
    call_off_departure(deed, deeds);
  }
  if (deeds.size() < groups || know_of_other_groups(deeds)) return after;
  adopt_strays(after);
  for (auto& [group, deed] : after) {
    deed.groups_known = static_cast<std::uint32_t>(groups);
    if (!deed.stored.empty()) continue;
    for (int slice = 0; slice < keys::kSlices; ++slice) {
      deed.owners[slice] = latest_owner(after, slice);
    }
  }
  return after;
}

std::optional<Transfer> next_transfer(const Deeds& deeds, std::size_t most) {
  if (know_of_other_groups(deeds)) throw Error("the store has groups that the cluster file lacks");
  const auto surplus = [&](const Deeds::value_type& each) {
    return static_cast<std::ptrdiff_t>(each.second.held().count()) -
           static_cast<std::ptrdiff_t>(share_of(each.first, deeds.size()));
  };
  const auto& from = *std::ranges::max_element(deeds, {}, surplus);
  // The first that lacks any is filled before the next, so that each share is a run of slices.
  const auto to = std::ranges::find_if(deeds, [&](const auto& each) { return surplus(each) < 0; });
  if (to == deeds.end()) return std::nullopt;
  const std::size_t count = std::min<std::size_t>(most, std::min(surplus(from), -surplus(*to)));
  Transfer transfer{.from = from.first, .to = to->first};
  for (int slice = 0; transfer.slices.count() < count; ++slice) {
    transfer.slices[slice] = from.second.holds(slice);
  }
  return transfer;
}

}  // namespace kvod::store
