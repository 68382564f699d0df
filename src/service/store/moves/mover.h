#pragma once

#include <set>

#include "service/store/moves/dealing.h"
#include "service/store/moves/turn.h"

namespace kvod::store {

// Moves slices between groups while they are written. It has no clock and no I/O but its links, and
// may be dropped at any point: the next mover calls its move off, or completes it if the heir has
// begun to serve. journal/moving-slices.md has the argument. Every call may throw TurnLost, or
// whatever a link throws, and the mover is then of no more use.
class Mover {
 public:
  struct Sizes {
    std::size_t slices = 16;  // in one move: few enough that the copy outruns their saves
    std::size_t keys = 500;   // in one transaction
  };

  // Takes its turn in each group that it has a link to, from whoever has it, and settles what
  // earlier movers and lost disks have left. `groups` is how many the store has, and `number` one
  // that no other mover has had.
  Mover(const std::map<std::uint32_t, GroupLink*>& links, std::size_t groups, std::uint64_t number,
        Sizes sizes);

  const Deeds& deeds() const { return deeds_; }

  // Makes one move to even shares, and returns it. It needs a link to every group.
  std::optional<Transfer> move_next();
  void finish();

 private:
  void store(Deed deed, kv::Operations with = {});
  void list(std::uint32_t group, const Slices& slices, const Turn::Visit& visit);
  void sweep(std::uint32_t group);
  void erase(std::uint32_t group, std::span<const std::string> keys);

  void copy(const Transfer& transfer, std::span<const std::string> keys);
  std::size_t copy_trail(const Transfer& transfer);
  void hand_over(const Transfer& transfer);

  Sizes sizes_;
  std::size_t groups_;
  std::map<std::uint32_t, Turn> turns_;
  Deeds deeds_;
  std::set<std::string> copied_;  // in the move under way
};

}  // namespace kvod::store
