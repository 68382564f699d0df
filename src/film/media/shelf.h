#pragma once

#include <functional>

#include "base/core/time.h"
#include "protocol/wire/block.h"

namespace kvod::media {

// The films that one server can send: asset files on its disk, or generated ones.
class Shelf {
 public:
  virtual ~Shelf() = default;

  // True only while the whole film is here and no part is known to be damaged.
  virtual bool holds(TitleId title) const = 0;

  // The block is of a programme that is being recorded, and has yet to be stored.
  virtual bool awaits(const wire::BlockName& /*name*/) const { return false; }

  // Answers later, on the caller's thread, with the verified block, or with null if it cannot.
  virtual void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) = 0;
};

}  // namespace kvod::media
