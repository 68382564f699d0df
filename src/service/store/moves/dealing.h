#pragma once

#include <map>
#include <optional>

#include "service/store/slices/deed.h"

// What the groups' deeds should become. Both functions need deeds that all stood at one instant.
namespace kvod::store {

using Deeds = std::map<std::uint32_t, Deed>;  // by group; those that are out of reach are left out

// What a slice's epoch gains when it moves, and when its fence is lifted. The second passes what
// the heir was to have, in case its disks go back to when it could still take that. It stays under
// what the heir could have passed on, in case they did go back.
inline constexpr std::uint64_t kEpochsForAMove = 2;
inline constexpr std::uint64_t kEpochsForALiftedFence = 3;

std::uint64_t epoch_after_a_move(std::uint64_t epoch, std::size_t groups);

// The deeds once no move is under way and each slice has one owner, as far as these deeds can tell.
// `groups` is how many the store has.
Deeds settled(const Deeds& deeds, std::size_t groups);

struct Transfer {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  Slices slices;
};

// The next step to even shares, of `most` slices at most. Group 0 has a share only if it is alone.
// `deeds` are settled, and of every group. Throws Error if the store has had more groups.
std::optional<Transfer> next_transfer(const Deeds& deeds, std::size_t most);

}  // namespace kvod::store
