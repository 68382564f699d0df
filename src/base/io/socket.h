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

// `options.lanes` sockets, all bound to `address`.
std::vector<Socket> open_lanes(Address address, const UdpOptions& options);
// Once it has joined, it hears that group alone. One socket a group avoids the limit of 20
// memberships, and lets the kernel find a packet's socket by hash instead of searching every
// socket's list.
Socket open_group(Address group, const UdpOptions& options);
group_source_req membership_of(Channel channel, std::uint32_t own_ip, const UdpOptions& options);
bool join_group(const Socket& socket, const group_source_req& membership);  // false if it cannot
Address bound_address(const os::Descriptor& socket);

}  // namespace kvod::io
