#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/core/address.h"
#include "base/core/time.h"
#include "protocol/wire/packets.h"

// The seam between logic and I/O. Servers, access nodes and boxes are Endpoints that act through a
// Network; a daemon backs that with sockets, and the simulator with queues.
namespace kvod::wire {

enum class Purpose : std::uint8_t { kService, kInteraction, kParity, kRepair };

// Packets of one block that leave together.
struct Train {
  BlockRef block;
  Purpose purpose = Purpose::kService;
  absl::InlinedVector<PacketIndex, 12> slots;  // empty: all of them

  std::size_t packets() const { return slots.empty() ? block->count() : slots.size(); }

  // What budgets and reports count: no headers, and no authentication tag.
  double payload_bytes() const {
    const Shape& shape = block->shape();
    return static_cast<double>(packets() * (shape.bytes - kTagBytes)) /
           static_cast<double>(shape.packets());
  }
};

// No call blocks, fails or calls back into its caller.
class Network {
 public:
  virtual ~Network() = default;
  virtual void send(Address to, ByteView datagram) = 0;
  virtual void send(Address to, Train train) = 0;
  // Hears what `source` sends to the group, and nobody else. Joining again replaces the source.
  virtual void join(Address group, Address source) = 0;
  virtual void leave(Address group) = 0;

  // A process may run late, and what measures the network must not count that. In a call that was
  // made at `now`, these are when the datagram in hand reached the machine, and when one that is
  // sent next will leave it.
  virtual Time arrival(Time now) const { return now; }
  virtual Time departure(Time now) const { return now; }
  // The joins that were asked for before this time have been made, and what had arrived by then has
  // been read. A group's silence since then proves nothing.
  virtual Time caught_up_at(Time now) const { return now; }
};

// Logic that touches no socket, disk, clock or unseeded randomness. One thread drives it. The
// deadline can change with any call.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  virtual void receive(Time now, Address from, ByteView datagram) = 0;
  // The same as receiving each of them, but cheaper.
  virtual void receive_packets(Time now, Address from, const Packets& packets) {
    packets.for_each([&](PacketIndex, ByteView datagram) { receive(now, from, datagram); });
  }
  // Boxes' messages have been coming faster than it reads them, and the driver has dropped some.
  virtual void overwhelmed(Time /*now*/) {}
  virtual void advance(Time now) = 0;
  virtual Time deadline() const = 0;
};

}  // namespace kvod::wire
