#pragma once

#include "protocol/transport/lane/messages.h"

namespace kvod::transport {

class Lane;

// Takes the datagrams that come to lanes with threads. Each call is made on that lane's thread.
class LaneReaders {
 public:
  virtual ~LaneReaders() = default;
  virtual void read(Time now, Lane& lane, Address from, ByteView datagram) = 0;
  // The lane's socket was so far behind that the driver has dropped some datagrams.
  virtual void note_skipped(LaneIndex lane) = 0;
  virtual void end_turn(LaneIndex lane) = 0;
};

}  // namespace kvod::transport
