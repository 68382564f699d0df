#pragma once

#include <array>

#include "service/sharing/access_policy.h"

namespace kvod::lab::plan {

// The film that a box holds: all that it was sent ahead, and behind the picture as much as fits.
class BoxContents {
 public:
  void take_stock(const sharing::ViewerView& view, Seconds budget, const Timeline& blocks);
  // Fills in what the box has for the control's position.
  void describe(sharing::Control& control, Seconds budget, const Timeline& blocks) const;
  void play_from(Seconds position);

 private:
  std::array<sharing::Span, 2> runs_;
  Seconds unbroken_from_ = 0;
};

}  // namespace kvod::lab::plan
