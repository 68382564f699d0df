#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "service/store/session_store.h"

namespace kvod::store {

// All that is kept of one viewing, and the rules for changing it. Every store applies these same
// rules, and adds only the guarantee that each change is atomic and durable.
struct ViewingRecord {
  // The last save to set or remove a bookmark, lest an earlier one undo it.
  struct Edit {
    Date date{};
    std::uint64_t session = 0;
    Date began{};
    std::uint64_t sequence = 0;

    auto operator<=>(const Edit&) const = default;
  };

  Places places;
  std::map<std::uint8_t, StoredGrant> grants;  // by screen
  std::vector<FrameIndex> bookmarks;           // sorted
  std::map<FrameIndex, Edit> edits;
  Date removals_forgotten{};  // the latest that `edits` has had no room for

  // For readers: only a screen's latest session can close its place.
  Places current_places() const;
  Recalled recall(std::uint8_t screen) const;
  // `now` must be read after the record was, so that nothing in it is rightly dated later.
  SaveOutcome save(const Save& save, Date now);
  // Erases what the sessions that began by then have saved, and what is older than sessions.
  void forget(Date until);
  // When anything in it was last saved. It is 1970 if that is not known.
  Date last_used() const;

  bool operator==(const ViewingRecord&) const = default;
};

// Whether the screen opened another film after that session began, and showed it after it last
// showed this film. That ends the session's grant, though a box that was dead has not said so.
bool has_gone_on(std::uint8_t screen, TitleId film, Date session_began,
                 const std::vector<Position>& positions);

}  // namespace kvod::store
