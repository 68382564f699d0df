#pragma once

#include <array>
#include <deque>

#include "film/ingest/read/input.h"

namespace kvod::ingest {

// Closed captions (CEA-608 and 708) are a stream of keystrokes that rides on the pictures. This
// carries it past whatever doubles, repeats or drops them, so that each is sent once, in order.
class Captions {
 public:
  // Takes them off a decoded picture, whose time is the film's in microseconds.
  void take_from(AVFrame& picture);
  // Puts those from before `until` on a picture, as far as it has room.
  void put_on(AVFrame& picture, Seconds until);

 private:
  struct Construct {
    Seconds time = 0;
    std::array<std::uint8_t, 3> bytes{};

    bool is_padding() const;
  };

  std::deque<Construct> waiting_;
};

}  // namespace kvod::ingest
