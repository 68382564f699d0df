#pragma once

#include <sys/socket.h>

#include <map>

#include "base/io/socket.h"
#include "protocol/wire/block.h"

namespace kvod::io {

// Sends film without copying it (MSG_ZEROCOPY), and keeps each block until the kernel says that it
// has done with its pages. So a packet has its own bytes however long it waits, as for ARP.
// See journal/lent-pages.md.
//
// The kernel numbers a socket's loans, but does not say whether a send that failed took a number.
// So after a failure the socket lends nothing more, and is replaced once its loans are back.
class NetworkLender {
 public:
  NetworkLender(Address address, UdpOptions options)
      : address_(address), options_(std::move(options)) {}

  // The message's bytes lie in `block`. False if it is still to be sent.
  bool send(const msghdr& message, const wire::BlockRef& block, int multicast_interface);

 private:
  enum class State : std::uint8_t { kClosed, kLending, kSettling };

  bool is_ready();
  bool open();
  void take_back();
  bool is_settled() const;
  void rest();

  Address address_;
  UdpOptions options_;
  State state_ = State::kClosed;
  int rests_for_ = 0;  // messages
  os::Descriptor socket_;
  int interface_ = 0;
  std::uint32_t next_number_ = 0;
  std::map<std::uint32_t, wire::BlockRef> loans_;  // by number
  wire::BlockRef failed_;                          // a part of which may have been queued
  int copied_ = 0;  // how many more of the recent loans the kernel has copied than not
};

}  // namespace kvod::io
