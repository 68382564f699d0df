#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/error.h"
#include "service/store/format/keys.h"

// Which group of the store owns which slice of the subscribers: see journal/moving-slices.md.
namespace kvod::store {

using Slices = std::bitset<keys::kSlices>;

// It lies among the stops, so that a node's one watch brings both in the order of their changes.
inline constexpr std::string_view kDeedKey = "stop/slices";
inline constexpr std::string_view kMoveKeys = "move/";  // a mover's notes, which no backup needs
// Followed by a key of a leaving slice, which has changed since the mover last copied it.
inline constexpr std::string_view kTrail = "move/trail/";

inline constexpr std::string_view kCrowdKeys = "crowd/";  // see keys::crowd()

// The slice of a subscriber's key or of a pack. Every other key is its group's own, and has none.
std::optional<int> slice_of_key(std::string_view key);

// What one group stores of the slices' owners. It is the last word on the slices that it gives to
// that group, and says of the others where they went.
struct Deed {
  static constexpr std::uint32_t kNobody = ~0U;

  struct Owner {
    std::uint32_t group = kNobody;
    std::uint64_t epoch = 0;  // it rises with each move, so the higher of two claims is the later

    bool operator==(const Owner&) const = default;
  };
  // Slices that are being copied to another group.
  struct Departure {
    enum class Stage : std::uint8_t {
      kCopying,  // writes go on, and leave a trail
      kFenced,   // nothing changes here any more, and the heir may have begun to serve
    };

    Slices slices;
    std::uint32_t heir = 0;
    Stage stage = Stage::kCopying;

    bool operator==(const Departure&) const = default;
  };

  // The group has all of the slice. Keys of a slice that it does not hold are part of a copy.
  bool holds(int slice) const { return owners[slice].group == group; }
  // The slice may be read and written in this group.
  bool serves(int slice) const {
    return holds(slice) && !is_leaving(slice, Departure::Stage::kFenced);
  }
  bool is_leaving(int slice, Departure::Stage stage) const {
    return departure && departure->stage == stage && departure->slices[slice];
  }
  // These two are also true of the group's own keys.
  bool holds_key(std::string_view key) const;
  bool serves_key(std::string_view key) const;
  Slices held() const;

  bool operator==(const Deed&) const = default;

  std::uint32_t group = 0;
  std::array<Owner, keys::kSlices> owners;
  std::optional<Departure> departure;
  std::uint32_t groups_known = 0;  // the most that the store has been seen to have
  std::string stored;  // the value that it was read from, or empty if the group has none
};

std::string encode(const Deed& deed);
// `value` is empty if the group has no deed. The only group of a store then owns every slice, and
// so never stores one. One of several owns none, as it may have been made anew. Throws Error if the
// value is damaged, or is another group's.
Deed decode_deed(std::string_view value, std::uint32_t group, std::size_t groups);

// A request was made under another deed than the group has, or for a slice that the group does not
// serve. It did nothing, unless an earlier try of it did.
class Moved : public Error {
 public:
  explicit Moved(Deed stored)
      : Error("subscribers are moving to or from group {} of the store", stored.group),
        deed(std::move(stored)) {}

  Deed deed;
};

}  // namespace kvod::store
