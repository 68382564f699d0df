#pragma once

#include <optional>
#include <span>

#include "base/core/time.h"
#include "base/os/descriptor.h"
#include "film/capture/feed/url.h"

namespace kvod::capture {

// Whether this machine has a unicast feed's address, or is on the network of a group's `localaddr`.
bool is_within_reach(const FeedUrl& url);

// A group is joined at `own_ip`, unless its URL names another network. A read gives up after a
// second. Throws Error.
os::Descriptor open_socket(const FeedUrl& url, std::uint32_t own_ip);

struct Receipt {
  std::uint32_t sender = 0;
  std::size_t bytes = 0;
  Time arrival;  // at this machine, however long it then waited to be read
};

// Reads a socket that `open_socket` gave.
class SocketReader {
 public:
  // Keeps the reference. `opened` is no later than the socket's first datagram.
  SocketReader(const os::Descriptor& socket, Time opened)
      : socket_(socket), empty_at_(opened), latest_(opened) {}

  // Empty if the read gave up.
  std::optional<Receipt> read(std::span<std::uint8_t> room);

 private:
  const os::Descriptor& socket_;
  Time empty_at_;  // all that is in the socket came later
  Time latest_;
};

// The kernel forgets a membership with its interface, and says nothing when that is made anew.
// This is harmless while the membership stands. Throws Error.
void join_again(const os::Descriptor& socket, const FeedUrl& url, std::uint32_t own_ip);

}  // namespace kvod::capture
