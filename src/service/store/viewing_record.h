#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "service/store/session_store.h"

namespace kvod::store {

// All that is kept of one viewing, and the rules for changing it. Every store applies these same
// rules, and adds only the guarantee that each change is atomic and durable.
//
// What the viewer did later wins: within a session by its numbers, and between sessions by date.
struct ViewingRecord {
  // Where one session left the film. Those that lost are kept for a while too, because the one that
  // won may turn out to have been displaced by then.
  struct Sitting {
    std::uint64_t session = 0;
    Date began{};
    std::uint8_t screen = 0;
    bool closed = false;
    Date heard{};
    std::optional<FrameIndex> frame;
    std::uint64_t sequence = 0;  // of the save of that frame
    Date date{};                 // when the picture reached it
    std::optional<Date> displaced_at;
    Date pressed{};

    bool operator==(const Sitting&) const = default;
  };

  // The last save to set or remove a bookmark, lest an earlier one undo it.
  struct Edit {
    Date date{};
    std::uint64_t session = 0;
    Date began{};
    std::uint64_t sequence = 0;

    auto operator<=>(const Edit&) const = default;
  };

  std::optional<FrameIndex> frame;      // of the latest sitting, if any has one
  std::chrono::sys_seconds saved_at{};  // when that was saved
  std::vector<FrameIndex> bookmarks;    // sorted
  std::vector<Sitting> sittings;
  std::map<FrameIndex, Edit> edits;
  Date removals_forgotten{};  // the latest that `edits` has had no room for

  Recalled recall(std::uint8_t screen) const;
  // `now` must be read after the record was, so that nothing in it is rightly dated later.
  SaveOutcome save(const Save& save, Date now);
  // Erases what the sessions that began by then have saved, and what is older than sessions.
  void forget(Date until);
  // When the viewer got to `frame`. A session that is closed long after saves it anew.
  std::chrono::sys_seconds reached_at() const;
  // When anything in it was last saved. It is 1970 if that is not known.
  Date last_used() const;

  bool operator==(const ViewingRecord&) const = default;
};

}  // namespace kvod::store
