#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "store/session_store.h"

namespace kvod::store {

// All that is kept of one viewing, and the rules for changing it. Every store applies these same
// rules, and adds only the guarantee that each change is atomic and durable.
struct ViewingRecord {
  // A recall that lay in a paused node must not depose the session that has since replaced its own.
  static constexpr std::size_t kSessionsRemembered = 4;

  std::uint64_t epoch = 0;
  std::vector<std::uint64_t> sessions;    // the holders of `epoch`, of the one before, and so on
  std::optional<std::uint64_t> sequence;  // of the position, if it was saved in this epoch
  std::optional<FrameIndex> frame;
  bool left_open = false;
  std::vector<FrameIndex> bookmarks;  // sorted

  Recalled recall(std::uint64_t session);
  SaveOutcome save(const Save& save);

  bool operator==(const ViewingRecord&) const = default;
};

}  // namespace kvod::store
