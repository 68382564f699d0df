#include "film/capture/feed/socket.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/os/wall_clock.h"

namespace kvod::capture {
namespace {

constexpr int kSocketBytes = 16 << 20;  // as far as net.core.rmem_max allows

std::uint32_t ip_of(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

// This machine's address on the network of `ip`, so that one URL serves both recorders.
std::optional<std::uint32_t> own_address_beside(std::uint32_t ip) {
  ifaddrs* first = nullptr;
  os::checked(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::optional<std::uint32_t> nearest;
  std::uint32_t longest_mask = 0;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const std::uint32_t own = ip_of(each->ifa_addr);
    const std::uint32_t mask = ip_of(each->ifa_netmask);
    if (own == ip) return own;
    if (((own ^ ip) & mask) != 0 || mask <= longest_mask) continue;
    nearest = own;
    longest_mask = mask;
  }
  return nearest;
}

int bind_to(const os::Descriptor& socket, Address address) {
  const sockaddr_in at{AF_INET, htons(address.port), {htonl(address.ip)}};
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&at), sizeof at);
}

int set_option(const os::Descriptor& socket, int level, int option, const auto& value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value);
}

int join(const os::Descriptor& socket, const FeedUrl& url, std::uint32_t own_ip) {
  const in_addr group{htonl(url.address.ip)};
  const in_addr interface{htonl(
      url.interface == 0 ? own_ip : own_address_beside(url.interface).value_or(url.interface))};
  if (url.source == 0) {
    return set_option(socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{group, interface});
  }
  return set_option(socket, IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP,
                    ip_mreq_source{group, interface, {htonl(url.source)}});
}

os::Descriptor new_socket() {
  return os::Descriptor(
      os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
}

std::optional<Receipt> receive(const os::Descriptor& socket, std::span<std::uint8_t> room,
                               int flags) {
  sockaddr_in from{};
  iovec bytes{room.data(), room.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{&from, sizeof from, &bytes, 1, control.data(), control.size()};
  const ssize_t got = recvmsg(socket.get(), &header, flags);
  if (got < 0) return std::nullopt;
  timespec stamp{};  // a socket that has been shut down gives none
  if (const cmsghdr* note = CMSG_FIRSTHDR(&header)) {
    std::memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
  }
  return Receipt{ntohl(from.sin_addr.s_addr), static_cast<std::size_t>(got),
                 os::from_wall_clock(stamp)};
}

}  // namespace

bool is_within_reach(const FeedUrl& url) {
  if (!url.address.is_multicast()) return bind_to(new_socket(), {url.address.ip, 0}) == 0;
  return url.interface == 0 || own_address_beside(url.interface);
}

os::Descriptor open_socket(const FeedUrl& url, std::uint32_t own_ip) {
  const std::string action = "listen at " + url.address.to_string();
  os::Descriptor socket = new_socket();
  os::checked(set_option(socket, SOL_SOCKET, SO_RCVBUF, kSocketBytes), action);
  os::checked(set_option(socket, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 1}), action);
  os::checked(set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1), action);
  // Otherwise it would hear what any other socket of the machine has joined, on any network.
  os::checked(set_option(socket, IPPROTO_IP, IP_MULTICAST_ALL, 0), action);
  // A socket for all the machine's addresses must leave its port open to groups.
  if (url.address.is_multicast() || url.address.ip == 0) {
    os::checked(set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1), action);
  }
  os::checked(bind_to(socket, url.address), action);
  if (url.address.is_multicast()) os::checked(join(socket, url, own_ip), action);
  return socket;
}

std::optional<Receipt> SocketReader::read(std::span<std::uint8_t> room) {
  const Time began = std::chrono::steady_clock::now();
  std::optional<Receipt> receipt = receive(socket_, room, MSG_DONTWAIT);
  if (!receipt) {
    empty_at_ = began;
    receipt = receive(socket_, room, 0);
  }
  if (!receipt) return std::nullopt;
  // The kernel stamps by the machine's date, which may have been set since.
  const Time now = std::chrono::steady_clock::now();
  const bool is_possible = receipt->arrival >= empty_at_ && receipt->arrival <= now;
  receipt->arrival = latest_ = is_possible ? std::max(latest_, receipt->arrival) : now;
  return receipt;
}

void join_again(const os::Descriptor& socket, const FeedUrl& url, std::uint32_t own_ip) {
  if (!url.address.is_multicast() || join(socket, url, own_ip) == 0 || errno != ENOBUFS) return;
  // The memberships of interfaces that have gone still count toward a socket's limit.
  os::checked(dup3(open_socket(url, own_ip).get(), socket.get(), O_CLOEXEC), "renew a socket");
}

}  // namespace kvod::capture
