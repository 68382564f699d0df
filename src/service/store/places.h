#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/core/place.h"
#include "base/core/title.h"
#include "service/store/session_report.h"

namespace kvod::store {

// Whether a save was its session's last. These numbers are stored.
enum class Parting : std::uint8_t {
  kNone = 0,
  kClosed = 1,
  kViewerLeft = 2,  // by an act of their own, so somebody was at the screen
};

// How a place came to be. These numbers are stored.
enum class Origin : std::uint8_t {
  kPlayed = 0,
  kChosen = 1,   // in a guide
  kRemoved = 2,  // likewise. It is the start of every edition, however that is cut
};

// A place, as one session of one screen saved it.
struct SavedPlace {
  Place place;  // its frame is of the film's first edition, like a stored bookmark
  std::uint8_t screen = 0;
  bool unattended = false;  // the box got there by itself, perhaps with nobody watching
  Parting parting = Parting::kNone;
  std::uint64_t session = 0;
  Date began{};
  std::uint64_t sequence = 0;
  Date reached{};  // by the picture
  Date touched{};  // the session's opening, or its viewer's last key
  Date saved{};    // 1970 for a place of the first release, which kept no dates
  // When the viewer asked for this play. It is kept only for an unattended place that they then
  // left, or that a late key led to, which counts unless another screen has played since.
  Date opened{};
  Origin origin = Origin::kPlayed;

  // The same scene in an edition that is cut differently, or the nearest that the edition has.
  Place in(const Title& edition) const;
  bool operator==(const SavedPlace&) const = default;
};

// Those that lie before the edition's start are left out.
std::vector<FrameIndex> bookmarks_in(const Title& edition, const std::vector<FrameIndex>& stored);

// One household's places in one film.
//
// Each screen has four slots: for a fact and for an estimate, each attended or not. A save competes
// only for its own slot. So no screen overwrites another, no estimate overwrites a fact, and
// unattended play overwrites nothing that a viewer chose. The slots do not depend on the order in
// which saves arrive, or on how often. Which place counts is decided when the slots are read.
class Places {
 public:
  // A session that never closed is taken for a reboot for this long after its last save.
  static constexpr std::chrono::hours kRebootsWithin{12};

  void merge(const SavedPlace& place);
  // After the members' clocks were put back, a date in the future would win until its time came.
  void redate_those_after(Date impossible, Date instead);
  // The screen has had an open session since then, so a later close was that of an older session.
  void reopen(std::uint8_t screen, Date open_since);
  // The screen's sessions that began until then are over, though the last may have saved no place.
  void close(std::uint8_t screen, Date began_until);
  // All go together, since one that was left would take the rank of one that had gone. A place
  // with no date counts as saved `now`.
  void expire(Date saved_before, Date now);
  template <typename Predicate>
  void erase_if(Predicate goes) {
    std::erase_if(slots_, goes);
  }

  // Where a screen last was, by any evidence. Like the next two, it is null if there is no place.
  const SavedPlace* own(std::uint8_t screen) const;
  // Where a new opening on a screen goes: to the place that was reached last, of its own and the
  // attended facts of other screens. With none of those, any other is better than starting over.
  // Where a viewer left after unattended play takes the rank of their last act on that screen:
  // its last attended fact, or the opening.
  const SavedPlace* reached_last(std::uint8_t screen) const;
  // The same, but a box that has rebooted goes on from its own place, unless a guide has since set
  // another or removed it.
  const SavedPlace* for_opening(std::uint8_t screen, Date now) const;
  // What a viewer may choose from, the latest first: each screen's own place, and its last fact.
  std::vector<const SavedPlace*> choices() const;

  // The one place that stands for the household before the operator: the last fact of the screen
  // that was attended last.
  const SavedPlace* summary() const;
  std::optional<FrameIndex> frame() const;  // from which the summary resumes

  const std::vector<SavedPlace>& all() const { return slots_; }
  bool empty() const { return slots_.empty(); }
  bool operator==(const Places&) const = default;

 private:
  const SavedPlace* last_fact(std::uint8_t screen) const;
  const SavedPlace* opened_and_left_after(const SavedPlace* place) const;

  std::vector<SavedPlace> slots_;  // sorted by slot
};

}  // namespace kvod::store
