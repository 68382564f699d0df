#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/units.h"
#include "film/media/shelf.h"
#include "service/flash/track_id.h"

namespace kvod::flash {

// An access node's drive. As a Shelf it gives the verified blocks of its whole tracks. Its other
// calls take effect in the order that they were made, and answer later, on the caller's thread.
class Drive : public media::Shelf {
 public:
  struct Wear {
    ByteCount written;  // in the drive's life
    ByteCount owed;     // to its WriteAllowance
    Seconds age = 0;    // of these figures

    bool operator==(const Wear&) const = default;
  };
  struct Copy {
    TrackId id;
    ByteCount size;
  };
  // What has changed since the last survey, other than as the caller asked.
  struct Survey {
    std::string trouble;  // why it cannot be read; nothing else is known then
    std::vector<Copy> found;
    std::vector<TrackId> lost;
    std::optional<Wear> wear;  // of a drive that has not been seen before
    ByteCount room;            // for all the film on it, which others may have taken
  };

  virtual void survey(std::function<void(Time, Survey)> done) = 0;
  // Adds a block, unless it does not open with `key`. Answers with why it could not, if so.
  virtual void write(wire::BlockRef block, const Key& key,
                     std::function<void(Time, bool written, std::string trouble)> done) = 0;
  // Makes a track whole and durable once all its blocks are written. Answers with its size.
  virtual void finish(TrackId id, BlockIndex blocks,
                      std::function<void(Time, ByteCount size, std::string trouble)> done) = 0;
  virtual void erase(TrackId id) = 0;
  virtual void record(const Wear& wear) = 0;
};

}  // namespace kvod::flash
