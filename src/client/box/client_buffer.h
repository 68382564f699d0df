#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/core/title.h"
#include "protocol/wire/packet.h"

namespace kvod::box {

// A block of the film that is being watched.
struct Piece {
  wire::Track track = wire::Track::kPlay;
  BlockIndex index = 0;

  auto operator<=>(const Piece&) const = default;
};

// Where play is and where it is about to go, which decides what is worth keeping.
struct Outlook {
  BlockIndex playhead = 0;
  std::optional<BlockIndex> target;
  bool target_granted = false;
};

// The film in the box, never more than its budget. A block takes its room with its first packet.
// Film in the window ahead comes first, then what the node has sent from further on. Film behind
// stays in whatever room is left.
class ClientBuffer {
 public:
  struct Slot {
    Piece piece;
    bool whole = false;
    bool intact = false;
    std::uint32_t prefetched = 0;  // its turn among the blocks that came beyond the window
    std::shared_ptr<const Bytes> plaintext;
  };
  struct Run {
    BlockIndex from = 0;
    BlockIndex until = 0;

    BlockIndex length() const { return until - from; }
  };

  ClientBuffer(const Timeline& timeline, Seconds budget);

  // Null if the piece is out of reach, or worth less than all that would have to go.
  Slot* reserve(Piece piece, const Outlook& outlook);
  bool within_window(BlockIndex block, BlockIndex from) const;
  template <typename Predicate>
  void drop_pictures_if(Predicate stale) {
    const auto is_stale = [&](const Slot& slot) { return stale(slot.piece); };
    slots_.erase(std::remove_if(slots_.end() - pictures(), slots_.end(), is_stale), slots_.end());
  }
  void clear() {
    slots_.clear();
    kept_ = {};
  }

  const Slot* whole(Piece piece) const;
  bool reserved(Piece piece) const;

  // Whole play blocks that will be kept if play goes on from `from`: the run that begins there,
  // and the next one. Either may be empty.
  std::pair<Run, Run> runs_from(BlockIndex from) const;

  // Play is about to go back to `from`. The film that was ahead is kept, even beyond the window,
  // as far as that leaves room for a lead: the node then need not send it twice.
  void keep_ahead_of(BlockIndex from);

  // The slots that steady play uses.
  std::span<const Slot> newest() const {
    return std::span(slots_).last(std::min<std::size_t>(slots_.size(), lead_));
  }
  Seconds peak() const { return peak_; }

 private:
  // Not Boost 1.81's devector, which aborts at an insertion before its only element.
  using Slots = std::vector<Slot>;

  Slots::const_iterator lower_bound(Piece piece) const;
  Slots::const_iterator least_useful(const Outlook& outlook) const;
  std::ptrdiff_t pictures() const { return slots_.end() - lower_bound({wire::Track::kScan, 0}); }
  Seconds held() const;
  bool within_reach(BlockIndex block, BlockIndex from) const;
  BlockIndex rank(const Slot& slot, const Outlook& outlook) const;

  Seconds block_length_;
  Seconds budget_;
  BlockIndex window_;
  BlockIndex reach_;
  BlockIndex lead_;  // the room that play needs
  Run kept_;
  std::uint32_t prefetched_ = 0;
  Slots slots_;  // in order of piece
  Seconds peak_ = 0;
};

}  // namespace kvod::box
