#pragma once

#include <atomic>
#include <optional>

#include "base/io/send_sockets.h"
#include "base/io/usage.h"
#include "service/relay/message.h"

namespace kvod::io {

// Any thread may add to it.
struct SendTally {
  std::atomic<std::uint64_t> datagrams = 0;
  std::atomic<std::uint64_t> lent = 0;
  std::atomic<std::uint64_t> bytes = 0;
  Refusals drops;
  UsageMeter usage;
};

// Hands datagrams and trains to the kernel, for one thread. A train goes straight from its
// block, up to 64 KiB to a message (UDP_SEGMENT).
class Sender {
 public:
  explicit Sender(SendTally& tally) : tally_(tally) {}

  void send(SendSockets& sockets, Address to, ByteView datagram);
  void send(SendSockets& sockets, Address to, const wire::Train& train,
            const std::optional<relay::Detour>& detour);

  // Adds what it has sent to the tally. Threads that did so at each train would wait for each
  // other.
  void report();

 private:
  struct Unreported {
    std::uint64_t datagrams = 0;
    std::uint64_t lent = 0;
    std::uint64_t bytes = 0;
    Usage::Bytes payload{};
  };

  SendTally& tally_;
  Unreported sent_;
};

}  // namespace kvod::io
