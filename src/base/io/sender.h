#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/io/send_sockets.h"
#include "base/io/usage.h"
#include "service/relay/message.h"

namespace kvod::io {

struct SendTally {
  std::atomic<std::uint64_t> datagrams = 0;
  std::atomic<std::uint64_t> lent = 0;
  std::atomic<std::uint64_t> bytes = 0;
  Refusals drops;
  UsageMeter usage;
};

struct Departure {
  std::shared_ptr<SendSockets> sockets;
  Address to;
  wire::Train train;
  std::optional<relay::Detour> detour;

  void stamp(Time at) const {
    if (train.left_at) train.left_at->store(at, std::memory_order_relaxed);
  }
  // Of each datagram, as it leaves.
  std::size_t stride() const {
    return train.block->shape().datagram() + (detour ? relay::kHeaderBytes : 0);
  }
};

// Hands datagrams and trains to the kernel. A train goes straight from its block, up to 64 KiB to a
// message (UDP_SEGMENT) and many messages to a call. Trains to one destination keep their order.
class Sender {
 public:
  Sender(Loop& loop, int workers);
  ~Sender();

  void send(SendSockets& sockets, Address to, ByteView datagram);
  void send(Departure departure);

  SendTally& tally() { return tally_; }

 private:
  class Worker;

  void hand_over();
  void hand_over(std::size_t worker);

  SendTally tally_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::vector<Departure>> gathered_;  // for each worker, since the last hand-over
  Timer hand_over_timer_;
};

}  // namespace kvod::io
