#include "base/io/socket.h"

#include <linux/filter.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/resource.h>

#include <array>

#include "base/io/interfaces.h"

namespace kvod::io {
namespace {

template <typename Value>
void set_option(const os::Descriptor& fd, int level, int name, const Value& value) {
  os::checked(setsockopt(fd.get(), level, name, &value, sizeof value), "set a socket option");
}

void bind_to(const os::Descriptor& fd, Address address) {
  const sockaddr_in name = to_sockaddr(address);
  const std::string action = "bind UDP " + address.to_string();
  os::checked(bind(fd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), action);
}

void enlarge(const os::Descriptor& fd, int option, int privileged_option) {
  const int bytes = kSocketBufferBytes;
  if (setsockopt(fd.get(), SOL_SOCKET, privileged_option, &bytes, sizeof bytes) != 0) {
    set_option(fd, SOL_SOCKET, option, bytes);
  }
}

os::Descriptor open_udp() {
  return os::Descriptor(
      os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a UDP socket"));
}

os::Descriptor open_receiver(const UdpOptions& options) {
  os::Descriptor fd = open_udp();
  enlarge(fd, SO_RCVBUF, SO_RCVBUFFORCE);
  set_option(fd, SOL_SOCKET, SO_RXQ_OVFL, 1);
  if (options.stamp_arrivals) set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(fd, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  set_option(fd, SOL_UDP, UDP_GRO, int{options.gro});
  return fd;
}

ip_mreqn on_interface(const std::string& name, std::uint32_t own_ip) {
  ip_mreqn request{.imr_address = {htonl(own_ip)}};
  if (!name.empty()) {
    request.imr_ifindex = static_cast<int>(if_nametoindex(name.c_str()));
    if (request.imr_ifindex == 0) throw Error("there is no network interface named {}", name);
  }
  return request;
}

// The one with this name, or else the one that has the address.
std::uint32_t interface_index(const std::string& name, std::uint32_t own_ip) {
  return name.empty() ? if_nametoindex(interface_with(own_ip).c_str())
                      : on_interface(name, own_ip).imr_ifindex;
}

// Has the kernel choose the lane: 1 for a link message, one of the rest by title for media, else 0.
void steer(const os::Descriptor& fd, std::uint32_t lanes) {
  constexpr std::uint32_t kKindAt = 1;
  constexpr std::uint32_t kTitleAt = 12;
  std::array<sock_filter, 9> code{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kKindAt),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(wire::Kind::kMedia), 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(wire::Kind::kLink), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kTitleAt),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, lanes - kControlLanes),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, kControlLanes),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  set_option(fd, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{code.size(), code.data()});
}

}  // namespace

std::vector<Socket> open_lanes(Address address, const UdpOptions& options) {
  const ip_mreqn multicast_interface = on_interface(options.send_interface, address.ip);
  on_interface(options.join_interface, address.ip);  // fails now rather than at each join

  std::vector<Socket> lanes;
  for (int lane = 0; lane < options.lanes; ++lane) {
    os::Descriptor fd = open_receiver(options);
    // The first binds before it allows sharing, so that an address in use is still an error.
    if (lane > 0) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    bind_to(fd, address);
    if (lane == 0 && options.lanes > 1) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    address = bound_address(fd);
    enlarge(fd, SO_SNDBUF, SO_SNDBUFFORCE);
    set_option(fd, IPPROTO_IP, IP_TOS, options.dscp << 2);
    set_option(fd, IPPROTO_IP, IP_MULTICAST_TTL, options.ttl);
    set_option(fd, IPPROTO_IP, IP_MULTICAST_IF, multicast_interface);
    lanes.push_back({.fd = std::move(fd), .perishable = lane == 0 && options.lanes > 1});
  }
  if (options.lanes > 1) steer(lanes.front().fd, options.lanes);
  return lanes;
}

Socket open_group(Address group, const UdpOptions& options) {
  os::Descriptor fd = open_receiver(options);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  bind_to(fd, group);
  return {std::move(fd)};
}

group_source_req membership_of(Channel channel, std::uint32_t own_ip, const UdpOptions& options) {
  group_source_req membership{.gsr_interface = interface_index(options.join_interface, own_ip)};
  *reinterpret_cast<sockaddr_in*>(&membership.gsr_group) = to_sockaddr({channel.group.ip});
  *reinterpret_cast<sockaddr_in*>(&membership.gsr_source) = to_sockaddr({channel.source});
  return membership;
}

bool join_group(const Socket& socket, const group_source_req& membership) {
  return setsockopt(socket.fd.get(), IPPROTO_IP, MCAST_JOIN_SOURCE_GROUP, &membership,
                    sizeof membership) == 0;
}

Address bound_address(const os::Descriptor& socket) {
  sockaddr_in name{};
  socklen_t size = sizeof name;
  os::checked(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&name), &size),
              "name a socket");
  return to_address(name);
}

std::uint32_t local_ip_toward(Address peer) {
  const os::Descriptor fd = open_udp();
  const sockaddr_in name = to_sockaddr(peer);
  const std::string action = "find a route to " + peer.to_string();
  os::checked(connect(fd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), action);
  return bound_address(fd).ip;
}

void raise_file_limit() {
  rlimit files{};
  os::checked(getrlimit(RLIMIT_NOFILE, &files), "read the open-file limit");
  files.rlim_cur = files.rlim_max;
  os::checked(setrlimit(RLIMIT_NOFILE, &files), "raise the open-file limit");
}

}  // namespace kvod::io
