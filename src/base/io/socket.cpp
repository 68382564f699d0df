#include "base/io/socket.h"

#include <linux/filter.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/resource.h>

#include "base/io/interfaces.h"
#include "protocol/wire/steering.h"

namespace kvod::io {
namespace {

constexpr int kLinkLane = 1;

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

void prepare_to_send(const os::Descriptor& fd, const UdpOptions& options) {
  enlarge(fd, SO_SNDBUF, SO_SNDBUFFORCE);
  set_option(fd, IPPROTO_IP, IP_TOS, options.dscp << 2);
  set_option(fd, IPPROTO_IP, IP_MULTICAST_TTL, options.ttl);
}

// Returns what wire::lane_of does for an envelope, counting from `first`. Anything else goes on.
std::vector<sock_filter> steer_envelopes(std::uint32_t first, std::uint32_t count) {
  return {
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::kVersion << 8U | raw(wire::Kind::kSession), 0, 10),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, wire::kSubscriberAt),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, wire::kSubscriberAt + 4),
      BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, wire::kSteeringFactor),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, count),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, first),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
}

}  // namespace

// Lane 1 for a link message, one of the rest by title for media, else 0.
void steer(const Socket& first_lane, const UdpOptions& options) {
  const int lanes = options.lanes;
  constexpr std::uint32_t kKindAt = 1;
  constexpr std::uint32_t kTitleAt = 12;
  std::vector<sock_filter> code{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kKindAt),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(wire::Kind::kMedia), 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, raw(wire::Kind::kLink), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, kLinkLane),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kTitleAt),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<std::uint32_t>(lanes - kControlLanes)),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, kControlLanes),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  if (lanes == 1) code = {BPF_STMT(BPF_RET | BPF_K, 0)};
  if (options.box_lanes > 0) {
    const auto rest = std::exchange(code, steer_envelopes(lanes, options.box_lanes));
    std::ranges::copy(rest, std::back_inserter(code));
  }
  set_option(first_lane.fd, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
             sock_fprog{static_cast<std::uint16_t>(code.size()), code.data()});
}

std::vector<Socket> open_lanes(Address address, const UdpOptions& options) {
  for (const std::string& name : {options.send_interface, options.join_interface}) {
    if (!name.empty() && if_nametoindex(name.c_str()) == 0) {
      throw Error("there is no network interface named {}", name);
    }
  }

  const bool shared = options.lanes > 1 || options.sends_to_many;
  std::vector<Socket> lanes;
  for (int lane = 0; lane < options.lanes + options.box_lanes; ++lane) {
    const bool for_boxes = (lane == 0 && options.lanes > 1) || lane >= options.lanes;
    os::Descriptor fd = open_receiver(options);
    // A card may join a link's frame to a train of film, which then takes it to a media lane.
    if (for_boxes || options.lanes > 1) set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    // The first binds before it allows sharing, so that an address in use is still an error.
    if (lane > 0) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    bind_to(fd, address);
    if (lane == 0 && shared) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    address = bound_address(fd);
    lanes.push_back({.fd = std::move(fd), .perishable = for_boxes});
  }
  prepare_to_send(lanes.front().fd, options);
  if (options.lanes > 1) steer(lanes.front(), options);
  return lanes;
}

os::Descriptor open_send_only(Address address, const UdpOptions& options) {
  os::Descriptor fd = open_udp();
  prepare_to_send(fd, options);
  set_option(fd, IPPROTO_IP, IP_RECVERR, 1);
  set_option(fd, SOL_SOCKET, SO_RCVBUF, 0);  // the ICMP errors that this queues are never read
  // The kernel asks any one of an address's sockets whether to gather what arrives there.
  set_option(fd, SOL_UDP, UDP_GRO, int{options.gro});
  set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
  bind_to(fd, address);
  return fd;
}

os::Descriptor open_for_loans(Address address, const UdpOptions& options) {
  os::Descriptor fd = open_send_only(address, options);
  set_option(fd, SOL_SOCKET, SO_ZEROCOPY, 1);
  return fd;
}

bool send_multicast_on(const os::Descriptor& socket, int interface) {
  const ip_mreqn choice{.imr_ifindex = interface};
  return setsockopt(socket.get(), IPPROTO_IP, IP_MULTICAST_IF, &choice, sizeof choice) == 0;
}

Socket open_group(Address group, const UdpOptions& options) {
  os::Descriptor fd = open_receiver(options);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  bind_to(fd, group);
  return {std::move(fd)};
}

bool join_channel(const Socket& socket, Channel channel, int interface) {
  if (interface == Interfaces::kNone) {  // with which the kernel would choose one by its routes
    errno = ENODEV;
    return false;
  }
  group_source_req membership{.gsr_interface = static_cast<std::uint32_t>(interface)};
  *reinterpret_cast<sockaddr_in*>(&membership.gsr_group) = to_sockaddr({channel.group.ip});
  *reinterpret_cast<sockaddr_in*>(&membership.gsr_source) = to_sockaddr({channel.source});
  return setsockopt(socket.fd.get(), IPPROTO_IP, MCAST_JOIN_SOURCE_GROUP, &membership,
                    sizeof membership) == 0;
}

bool grants_full_buffers() {
  int doubled = 0;  // for the kernel's own records
  socklen_t size = sizeof doubled;
  os::checked(getsockopt(open_receiver({}).get(), SOL_SOCKET, SO_RCVBUF, &doubled, &size),
              "read a socket's buffer size");
  return doubled / 2 >= kSocketBufferBytes;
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
