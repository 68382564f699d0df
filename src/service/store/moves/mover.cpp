#include "service/store/moves/mover.h"

#include <algorithm>
#include <limits>

namespace kvod::store {
namespace {

using Stage = Deed::Departure::Stage;

constexpr std::size_t kMostBytesWritten = 1 << 20;
constexpr std::size_t kListedForEachCopied = 4;

// As so many loose keys. A slice's records of an hour are larger than one household's viewings.
std::size_t weight_of(std::string_view key) {
  if (key.starts_with(keys::kLogPages)) return 4;
  if (!keys::is_pack(key)) return 1;
  return key.starts_with(keys::kRecords) ? 32 : 4;
}

std::span<const std::string> take_weight(std::span<const std::string>& keys, std::size_t most) {
  std::size_t count = 0;
  for (std::size_t weight = 0; count < keys.size() && weight < most; ++count) {
    weight += weight_of(keys[count]);
  }
  return std::exchange(keys, keys.subspan(count)).first(count);
}

void keep_only(std::vector<std::string>& keys, const Slices& slices) {
  std::erase_if(keys, [&](const std::string& key) {
    const std::optional<int> slice = slice_of_key(key);
    return !slice || !slices[*slice];
  });
}

// Only viewings lie by slice.
std::vector<std::pair<std::string, std::string>> ranges_with(const Slices& slices) {
  std::vector<std::pair<std::string, std::string>> ranges;
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    if (!slices[slice]) continue;
    if (slice == 0 || !slices[slice - 1]) ranges.emplace_back(keys::slice(slice), "");
    ranges.back().second = past(keys::slice(slice));
  }
  for (const std::string_view prefix : {kCrowdKeys, keys::kForgotten, keys::kHouseholds,
                                        keys::kRecordLogs, keys::kRecords, keys::kStopList}) {
    ranges.emplace_back(prefix, past(prefix));
  }
  return ranges;
}

Deed given_to(Deed deed, const Transfer& transfer, const Deed& of_source) {
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    if (transfer.slices[slice]) {
      deed.owners[slice] = {
          transfer.to, epoch_after_a_move(of_source.owners[slice].epoch, of_source.groups_known)};
    }
  }
  deed.departure.reset();
  return deed;
}

}  // namespace

Mover::Mover(const std::map<std::uint32_t, GroupLink*>& links, std::size_t groups,
             std::uint64_t number, Sizes sizes)
    : sizes_(sizes), groups_(groups) {
  std::set<std::uint32_t> littered;
  for (const auto& [group, link] : links) {
    const GroupState state = GroupState::read(*link, group, groups);
    turns_.try_emplace(group, *link, state, number);
    deeds_[group] = state.deed;
    if (state.is_taken() || state.deed.stored.empty()) littered.insert(group);
  }
  // With all turns still held, there was an instant at which no other mover had any of them.
  for (auto& [group, turn] : turns_) turn.write({});
  for (auto& [group, deed] : settled(deeds_, groups)) {
    if (deed == deeds_.at(group)) continue;
    if ((deeds_.at(group).held() & ~deed.held()).any()) littered.insert(group);
    store(std::move(deed));
  }
  for (const std::uint32_t group : littered) {
    // One that still has no deed may yet be given all that is in it.
    if (!deeds_.at(group).stored.empty()) sweep(group);
  }
}

std::optional<Transfer> Mover::move_next() {
  ensure(turns_.size() == groups_, "a mover has its turn in every group");
  const std::optional<Transfer> transfer = next_transfer(deeds_, sizes_.slices);
  if (!transfer) return std::nullopt;
  Deed source = deeds_.at(transfer->from);
  source.departure = {.slices = transfer->slices, .heir = transfer->to};
  store(source);
  list(transfer->from, transfer->slices, [&](const auto& keys) { copy(*transfer, keys); });
  // Saves wait for the last round, so others go before it for as long as they get shorter.
  std::size_t before = std::numeric_limits<std::size_t>::max();
  for (std::size_t changed = copy_trail(*transfer);
       changed > sizes_.keys && changed < before - before / 4;) {
    before = std::exchange(changed, copy_trail(*transfer));
  }
  source.departure->stage = Stage::kFenced;
  store(source);
  copy_trail(*transfer);
  hand_over(*transfer);
  erase(transfer->from, std::vector(copied_.begin(), copied_.end()));
  copied_.clear();
  return transfer;
}

void Mover::finish() {
  for (auto& [group, turn] : turns_) turn.release();
}

void Mover::store(Deed deed, kv::Operations with) {
  deed.stored = encode(deed);
  kv::add_write(with, {std::string(kDeedKey), deed.stored});
  turns_.at(deed.group).write(std::move(with));
  deeds_[deed.group] = std::move(deed);
}

// A write for each page shows those who wait that this mover is alive.
void Mover::list(std::uint32_t group, const Slices& slices, const Turn::Visit& visit) {
  Turn& turn = turns_.at(group);
  for (const auto& [from, until] : ranges_with(slices)) {
    turn.list(from, until, kListedForEachCopied * sizes_.keys, [&](std::vector<std::string> keys) {
      keep_only(keys, slices);
      turn.write({});
      visit(std::move(keys));
    });
  }
}

// A copy is made on bare ground, or it would keep what has been erased since an earlier one.
void Mover::sweep(std::uint32_t group) {
  const auto erase_all = [&](const std::vector<std::string>& keys) { erase(group, keys); };
  list(group, ~deeds_.at(group).held(), erase_all);
  turns_.at(group).list(std::string(kTrail), past(kTrail), sizes_.keys, erase_all);
}

void Mover::erase(std::uint32_t group, std::span<const std::string> keys) {
  while (!keys.empty()) {
    kv::Operations erasures;
    for (const std::string& key : take_weight(keys, sizes_.keys)) kv::add_write(erasures, {key});
    turns_.at(group).write(std::move(erasures));
  }
}

void Mover::copy(const Transfer& transfer, std::span<const std::string> keys) {
  copied_.insert(keys.begin(), keys.end());
  while (!keys.empty()) {
    kv::Operations writes;
    std::size_t bytes = 0;
    for (const Entry& entry : turns_.at(transfer.from).read(take_weight(keys, sizes_.keys))) {
      if (bytes >= kMostBytesWritten) {
        turns_.at(transfer.to).write(std::exchange(writes, {}));
        bytes = 0;
      }
      kv::add_write(writes, entry);
      bytes += entry.value.size();
    }
    turns_.at(transfer.to).write(std::move(writes));
  }
}

// A mark is erased before its key is read, so a later change leaves another. Returns their number.
std::size_t Mover::copy_trail(const Transfer& transfer) {
  std::size_t changed = 0;
  const auto follow = [&](std::vector<std::string> keys) {
    changed += keys.size();
    erase(transfer.from, keys);
    for (std::string& key : keys) key.erase(0, kTrail.size());
    keep_only(keys, transfer.slices);
    copy(transfer, keys);
  };
  turns_.at(transfer.from).list(std::string(kTrail), past(kTrail), sizes_.keys, follow);
  return changed;
}

// The heir's deed decides the move. With it the heir takes on the upkeep that the source still
// owed, and gives up its dates for packed records, which the new packs may not keep to.
void Mover::hand_over(const Transfer& transfer) {
  const std::array notes{std::string(keys::kTombstoneCame)};
  const std::vector<Entry> found = turns_.at(transfer.from).read(notes);
  kv::Operations upkeep;
  if (const Entry& came = found[0]; !came.value.empty()) kv::add_write(upkeep, came);
  kv::add_write(upkeep, {std::string(keys::kPacksIssued)});
  kv::Erase& dates = *upkeep.Add()->mutable_erase();
  dates.set_key(std::string(keys::kPackedUntil));
  dates.set_range_end(past(keys::kPackedUntil));

  const Deed source = deeds_.at(transfer.from);
  store(given_to(deeds_.at(transfer.to), transfer, source), std::move(upkeep));
  store(given_to(source, transfer, source));
}

}  // namespace kvod::store
