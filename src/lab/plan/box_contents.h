#pragma once

#include "base/core/title.h"
#include "service/sharing/access_policy.h"

namespace kvod::lab::plan {

// The film that a box would hold: all that it has been sent ahead of its picture, and as much of
// what it has shown as there is room for.
class BoxContents {
 public:
  void take_stock(const sharing::ViewerView& view, Seconds memory, const Timeline& timeline);
  // What the box would claim to have for a control that goes to this block.
  BlockSet in_hand(BlockIndex from, Seconds memory, const Timeline& timeline) const;
  void play_from(BlockIndex block);

 private:
  BlockSet held_;
  BlockIndex unbroken_from_ = 0;
};

}  // namespace kvod::lab::plan
