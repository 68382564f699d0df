#pragma once

#include <optional>

#include "film/recording/bids.h"
#include "film/recording/mends.h"
#include "film/recording/proposal.h"

namespace kvod::recording {

struct Sighting {
  std::optional<Cursor> cursor;  // once a majority has the block
  BlockIndex chosen_until = 0;   // at any voter that answered
  BidOutcome outcome = BidOutcome::kUnheard;
  Versions versions;  // the chosen chunk if any voter has it, and a mend if all that answered do
};

// Adds up the voters' answers to a look at one block. It does no I/O.
class Look {
 public:
  explicit Look(std::size_t voters) : majority_(majority_of(voters)) {}

  // Returns whether a majority has answered.
  bool hear(const Reply& reply) {
    is_outbid_ |= reply.yield();
    auto& [live, mend] = sighting_.versions;
    if (reply.verdict() == Reply::CHOSEN) live = reply.chunk().cursor();
    if (!reply.has_mend()) {
      mend.reset();
    } else if (answers_ == 0 || (mend && has_more(*mend, reply.mend().cursor()))) {
      mend = reply.mend().cursor();
    }
    sighting_.chosen_until = std::max(sighting_.chosen_until, reply.chosen_until());
    if (reply.verdict() == Reply::CHOSEN && ++holders_ == majority_) {
      sighting_.cursor = reply.chunk().cursor();
    }
    if (++answers_ < majority_) return false;
    sighting_.outcome = is_outbid_ ? BidOutcome::kOutbid : BidOutcome::kBest;
    return true;
  }

  const Sighting& sighting() const { return sighting_; }

 private:
  std::size_t majority_;
  std::size_t answers_ = 0;
  std::size_t holders_ = 0;
  bool is_outbid_ = false;
  Sighting sighting_;
};

}  // namespace kvod::recording
