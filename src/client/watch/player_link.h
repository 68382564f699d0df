#pragma once

#include "base/core/time.h"
#include "film/media/ts/muxer.h"

namespace kvod::watch {

// Hears from a player where its picture is.
class PlayerLink {
 public:
  struct Picture {
    Seconds clock = -1;  // as Playout::clock; negative until there is a picture
    bool paused = false;

    bool operator==(const Picture&) const = default;
  };

  virtual ~PlayerLink() = default;

  virtual Picture read(Time now) = 0;  // never blocks
  // Whether it says `paused` only of a player that is, and never of one that has hung.
  virtual bool tells_pause_from_hang() const = 0;

 protected:
  static constexpr Seconds kTimestampDelay =
      Seconds{media::ts::Muxer::kDelay} / media::ts::kTicksPerSecond;
};

}  // namespace kvod::watch
