#pragma once

#include "base/core/trouble.h"
#include "film/capture/accounts.h"
#include "film/capture/hand_over.h"

namespace kvod::capture {

// How one recorder's work on one order stands. It is a plain value, so that it can be read while
// the take is at work.
struct TakeReport {
  struct Figures {
    BlockIndex blocks = 0;  // that either recorder has stored, and this one has gone past
    std::uint64_t written = 0;
    std::uint64_t kept = 0;  // of those
    std::uint64_t mended = 0;
    std::uint64_t missing_frames = 0;
    Seconds behind = 0;  // the air, at the end of the last stored block
    bool is_whole = false;
    std::optional<Date> held_since;  // if it has enough of the programme to give it a format
    bool may_hold_more = true;       // of the feed than is stored
    Account account;

    bool is_late() const;
  };
  // What this recorder has heard of the blocks that have been stored, whoever wrote them.
  struct Hearing {
    bool has_joined = false;  // it has heard one whole since it began, and not just recalled it
    std::optional<BlockIndex> whole_until;  // the end of the last one that it had whole
    std::optional<BlockIndex> whole_since;  // of its unbroken run of those, if the latest is one
    std::optional<int> silent_track;        // in the latest one, like the next
    std::optional<std::string> unrecorded_sound;
  };
  // What only the listener and the spool know.
  struct Intake {
    std::optional<Date> last_picture;
    std::string losses;
    std::string why_unspooled;
  };

  Figures figures_at(Date now) const;
  Troubles troubles_at(Date now, const Intake& intake) const;
  Cover cover_at(Date now, const Intake& intake) const;
  bool is_joining_at(BlockIndex block) const;

  std::uint32_t recorder = 0;
  Date began;
  Order order;
  Figures counted;  // but for those that depend on the date and the order's end
  Hearing hearing;
  std::string failure;
  std::vector<std::string> unable_voters;
  BlockIndex stored_until = 0;  // which is ahead of a recorder that mends, or has a long path
};

}  // namespace kvod::capture
