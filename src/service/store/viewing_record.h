#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "service/store/session_store.h"

namespace kvod::store {

// All that is kept of one viewing, and the rules for changing it. Every store applies these same
// rules, and adds only the guarantee that each change is atomic and durable.
struct ViewingRecord {
  std::uint64_t epoch = 0;
  std::uint64_t session = 0;              // that holds the epoch
  std::optional<std::uint64_t> sequence;  // of the position, if it was saved in this epoch
  std::optional<FrameIndex> frame;
  bool left_open = false;
  std::chrono::sys_seconds saved_at{};  // when the position was
  std::vector<FrameIndex> bookmarks;    // sorted
  std::uint8_t screen = 0;              // that saved the position
  // The last save of this epoch to add or remove each bookmark, lest a late one undo it.
  std::map<FrameIndex, std::uint64_t> edits;

  Recalled recall(std::uint64_t by_session);
  SaveOutcome save(const Save& save);

  bool operator==(const ViewingRecord&) const = default;
};

}  // namespace kvod::store
