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

// Hands datagrams and trains to the kernel, on the caller's thread. A train goes straight from its
// block, up to 64 KiB to a message (UDP_SEGMENT).
class Sender {
 public:
  void send(SendSockets& sockets, Address to, ByteView datagram);
  void send(SendSockets& sockets, Address to, const wire::Train& train,
            const std::optional<relay::Detour>& detour);

  SendTally& tally() { return tally_; }

 private:
  SendTally tally_;
};

}  // namespace kvod::io
