#pragma once

#include "film/media/disk_shelf.h"
#include "film/recording/recordings.h"

namespace kvod::recording {

// A server's recordings, in front of the shelf with its other films.
class LiveShelf final : public media::Shelf {
 public:
  // Keeps the references.
  LiveShelf(Recordings& recordings, media::DiskShelf& films)
      : recordings_(recordings), films_(films) {}

  bool holds(TitleId title) const override {
    return films_.holds(title) || recordings_.serves(title);
  }
  bool awaits(const wire::BlockName& name) const override;
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

 private:
  Recordings& recordings_;
  media::DiskShelf& films_;
};

}  // namespace kvod::recording
