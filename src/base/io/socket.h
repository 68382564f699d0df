#pragma once

#include <netinet/in.h>

#include <vector>

#include "base/io/udp.h"

// Opening UDP sockets with the right options. Each function throws Error if the kernel refuses.
namespace kvod::io {

// What each socket asks for. A block is sent whole, and some are megabytes. Without CAP_NET_ADMIN
// the kernel grants no more than net.core.rmem_max and wmem_max.
inline constexpr int kSocketBufferBytes = 4 << 20;

struct Socket {
  os::Descriptor fd;
  std::uint32_t overflows = 0;  // the kernel's count when it was last read
  // Its senders repeat what matters, and an old message misleads, so a backlog may be skipped.
  bool perishable = false;
  Time behind_since = kNever;  // reads have left something waiting since then
};

// What one machine sends to one group: a channel of source-specific multicast (RFC 4607).
struct Channel {
  Address group;
  std::uint32_t source = 0;

  auto operator<=>(const Channel&) const = default;
};

inline sockaddr_in to_sockaddr(Address address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}
inline Address to_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

// `options.lanes` sockets and then the `box_lanes`, all bound to `address`.
std::vector<Socket> open_lanes(Address address, const UdpOptions& options);
// Has the kernel give each datagram to its lane, and none to a socket that only sends. Another
// socket must already share the address.
void steer(const Socket& first_lane, const UdpOptions& options);
// One more on the lanes' address. Its sends fail with ENOBUFS when the interface's queue drops
// them.
os::Descriptor open_send_only(Address address, const UdpOptions& options);
// The same, for MSG_ZEROCOPY.
os::Descriptor open_for_loans(Address address, const UdpOptions& options);
bool send_multicast_on(const os::Descriptor& socket, int interface);  // false if it cannot

// Once it has joined, it hears that channel alone. One socket a group avoids the limit of 20
// memberships, and lets the kernel find a packet's socket by hash instead of searching every
// socket's list.
Socket open_group(Address group, const UdpOptions& options);
bool join_channel(const Socket& socket, Channel channel, int interface);  // false, with errno
// Whether the kernel gives a socket all of kSocketBufferBytes to receive into.
bool grants_full_buffers();
Address bound_address(const os::Descriptor& socket);

}  // namespace kvod::io
