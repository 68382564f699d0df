#pragma once

#include <optional>

#include "base/core/units.h"

namespace kvod::transport {

// Tells a link that drops what it cannot carry, and delays nothing, from lines that are lossy.
//
// While much film is lost, it pads the node's output for every other second. Lossy lines lose the
// same share either way, whereas a full link loses more of the film for the padding. Sending less
// would show that too, but would starve the viewers if the link is sound.
class PolicerProbe {
 public:
  // Since the node started.
  struct Use {
    ByteCount sent;  // without padding
    ByteCount padding;
    ByteCount lost;
  };
  struct Finding {
    Rate carries;
    double line_loss = 0;  // before the link was full
  };

  // Every 50 ms or so. It pads to no more than `most`, and finds nothing without room to.
  std::optional<Finding> advance(Time now, const Use& use, Rate most);
  Rate padding() const { return padding_; }  // the total to make up

 private:
  struct Spell {
    Rate total;
    double loss = 0;

    Rate carried() const { return total * (1 - loss); }
  };

  static bool shows_limit(Spell plain, Spell padded);
  std::optional<Finding> after_plain(Time now, Spell plain, Rate most);

  Time began_;
  std::optional<std::pair<Time, Use>> settled_;  // from when its own losses are being heard of
  Rate padding_;
  Spell plain_;
  std::optional<Spell> padded_;  // since that
  int strikes_ = 0;
  Time try_at_;
  double line_loss_ = 0;
};

}  // namespace kvod::transport
