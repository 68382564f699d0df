#pragma once

#include "base/core/timeline.h"
#include "film/capture/feed/clock.h"
#include "film/recording/bids.h"
#include "film/recording/proposal.h"

namespace kvod::capture {

// How much of a block a recorder has heard.
enum class Heard : std::uint8_t { kNothing, kPart, kAll };

inline Heard heard_of(const recording::Cursor& cursor) {
  if (cursor.blank()) return Heard::kNothing;
  return cursor.flawed() ? Heard::kPart : Heard::kAll;
}

// When a recorder proposes its chunk for a block. The one that
// has heard more of the block goes first, and of two alike, the one that wrote the last block. So a
// recorder that dies, or loses its feed, costs a wait that a box's lead covers, and no frame.
struct Turn {
  // After a block's end, for the last of its pictures, and for sound that is still coming.
  static constexpr Seconds kPatience = 1;
  static constexpr Seconds kPatienceForSound = 2;
  static constexpr Seconds kStandbyWaits = 0.5;
  // Longer than a standby that has heard more needs, to wait and then to encode the block.
  static constexpr Seconds kYields = 0.9;
  // After the block's end, for each value of Heard.
  static constexpr std::array<Seconds, 3> kEarliest{1.9, 1.4, 0};

  bool wrote_the_last = false;
  Heard last = Heard::kAll;  // by the writer of the last block
  Heard own = Heard::kAll;

  // Both times are from the block's end. A feed that stays bad is not kept waiting at each block.
  Seconds comes_at(Seconds ready_at) const {
    const Seconds earliest = kEarliest.at(raw(own));
    if (own > last) return std::max(ready_at, earliest);
    const Seconds yielded =
        std::max(ready_at, kEarliest.at(raw(last))) + kYields * (raw(last) - raw(own));
    return std::max(yielded, earliest) + (wrote_the_last ? 0 : kStandbyWaits);
  }
};

// Holds back a flawed block while another recorder may have a better one, for the sake of the live
// edition. A turn is counted from the air, so it orders nothing once the recorders are late. For
// one recorder, from block to block.
class Deference {
 public:
  // When the voters return, the other recorder's last request may take 2 s to fail.
  static constexpr Seconds kTimeToBid = 2.5;
  // To a recorder that has heard more, but may be unable to store it.
  static constexpr Seconds kLongest = 10;
  // For a voter that may have a block which was on the air before this recorder listened. Its own
  // backlog lasts so long at up to 34 Mbit/s.
  static constexpr Seconds kLongestOfALatecomer = 120;

  // One that cannot reach most voters must not hold up one that can.
  bool may_bid() const { return in_touch_since_.has_value(); }

  // A latecomer would cut anew a block that an old log has forgotten. But the voter that
  // could tell may be gone for good, and to wait for ever would lose the rest of the programme.
  recording::OldLogs judge_old_logs(bool joined_late, Date now) const {
    return joined_late && now < after(in_touch_since_.value_or(now), kLongestOfALatecomer)
               ? recording::OldLogs::kDoubted
               : recording::OldLogs::kBelieved;
  }

  // Call after each look.
  bool holds_back(BlockIndex block, const recording::Bid& own, recording::BidOutcome outcome,
                  Date now) {
    if (outcome == recording::BidOutcome::kUnheard) {
      in_touch_since_.reset();
      outbid_.reset();
      return true;
    }
    in_touch_since_ = in_touch_since_.value_or(now);
    if (own.whole()) return false;
    if (now < after(*in_touch_since_, kTimeToBid)) return true;
    if (outcome == recording::BidOutcome::kBest) return false;
    if (!outbid_ || outbid_->first != block) outbid_ = {block, now};
    return now < after(outbid_->second, kLongest);
  }

 private:
  std::optional<Date> in_touch_since_;
  std::optional<std::pair<BlockIndex, Date>> outbid_;
};

}  // namespace kvod::capture
