#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/socket.h>

#include <memory>
#include <span>
#include <vector>

#include "base/io/interfaces.h"
#include "base/io/loopback_lender.h"
#include "base/io/network_lender.h"
#include "base/io/socket.h"

namespace kvod::io {

// A port's sockets.
using Lanes = std::shared_ptr<std::vector<Socket>>;

// The way out of one port, for one thread. No send waits, and no destination can cost another its
// datagrams.
//
// Linux charges a packet to its socket until it has left the machine, and one for a host that has
// vanished waits 3 s for an answer to ARP. A few dozen such hosts fill any socket. So a port that
// `sends_to_many` has sockets that only send, and swaps one that is full for a new one. What waited
// in the old one stays in the queue of its own neighbor or interface, which the kernel bounds.
class SendSockets {
 public:
  SendSockets(Lanes lanes, const UdpOptions& options);

  Address address() const { return address_; }
  void multicast_on(int interface) { interface_ = interface; }

  // As sendmmsg.
  int send(std::span<mmsghdr> messages, int flags = 0);
  // Whether these bytes may go by `lend`.
  bool may_lend(const void* bytes) const;
  // Sends a message of one piece of `block` without copying it. False if it is still to be sent.
  bool lend(mmsghdr message, const wire::BlockRef& block);

  // Before Linux 6.11, an interface without transmit checksum offload refuses UDP_SEGMENT. Routes
  // change, so a refusal is forgotten once so many messages have been spared it.
  bool may_segment(Address to);
  void note_refused_segments(Address to) { unsegmented_.insert(to.ip); }

 private:
  const os::Descriptor& socket();
  bool renew();

  Lanes lanes_;
  Address address_;
  UdpOptions options_;
  os::Descriptor own_;  // if it has none, it uses the port's first
  int interface_ = 0;
  int interface_given_ = 0;                  // to the socket
  std::optional<LoopbackNetwork> loopback_;  // in which the address lies
  LoopbackLender loopback_lender_;
  NetworkLender network_lender_;
  absl::flat_hash_set<std::uint32_t> unsegmented_;  // hosts and groups
  int refusals_spared_ = 0;
};

}  // namespace kvod::io
