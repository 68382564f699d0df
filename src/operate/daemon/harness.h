#pragma once

#include <functional>
#include <memory>

#include "base/io/lane_threads.h"
#include "film/media/shelf.h"
#include "operate/daemon/service.h"

namespace kvod::daemon {

// What a test may put around a server or an access node: another network, another disk, and
// somebody who watches. A node in service has none.
class Harness {
 public:
  virtual ~Harness() = default;

  virtual wire::Network& network() = 0;
  // The same for a lane, on whose thread it is then used.
  virtual std::unique_ptr<wire::Network> wrap_lane(io::Loop& loop, io::LanePort& lane) = 0;
  virtual media::Shelf& wrap(media::Shelf& shelf) = 0;

  // Many times a second.
  virtual void sample(Seconds buffered) = 0;
  // As each second of the wall clock ends.
  virtual void record(const Json& status, const std::vector<Seconds>& merge_times) = 0;
};

// May be empty.
using MakeHarness = std::function<std::unique_ptr<Harness>(io::Loop&, io::Port&)>;

}  // namespace kvod::daemon
