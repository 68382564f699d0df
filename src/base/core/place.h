#pragma once

#include <algorithm>
#include <cstdint>

#include "base/core/ids.h"

namespace kvod {

// For a household in one film. They fit one datagram.
inline constexpr std::size_t kMaxBookmarks = 200;

// How a viewer's place is known. These numbers are stored, and sent.
enum class Evidence : std::uint8_t {
  kShown = 0,     // a box put the frame on its screen
  kReported = 1,  // a player said where its picture is
  kFetched = 2,   // an estimate, from the film that a player has taken
};

// Evidence of a kind that this program does not know is no fact.
constexpr Evidence evidence_numbered(std::uint32_t number) {
  return static_cast<Evidence>(std::min(number, static_cast<std::uint32_t>(Evidence::kFetched)));
}

// Where a viewer is in a film.
struct Place {
  FrameIndex frame = 0;
  bool finished = false;
  Evidence evidence = Evidence::kShown;

  bool is_estimate() const { return evidence == Evidence::kFetched; }
  // A film that was finished starts over.
  FrameIndex resume_frame() const { return finished ? 0 : frame; }

  bool operator==(const Place&) const = default;
};

}  // namespace kvod
