#include "film/capture/feed/listener.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace kvod::capture {
namespace {

// Longer than any feed rests between pictures, and short enough that the last ones before a
// dropout are still recorded in their own time.
constexpr timeval kSilence{.tv_usec = 500'000};
constexpr int kSocketBytes = 16 << 20;  // as far as net.core.rmem_max allows

os::Descriptor open_socket(const FeedUrl& url, std::uint32_t own_ip) {
  const std::string action = "listen at " + url.address.to_string();
  os::Descriptor fd(os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), action));
  const auto set = [&](int level, int option, const auto& value) {
    os::checked(setsockopt(fd.get(), level, option, &value, sizeof value), action);
  };
  set(SOL_SOCKET, SO_RCVBUF, kSocketBytes);
  set(SOL_SOCKET, SO_RCVTIMEO, kSilence);
  if (url.address.is_multicast()) set(SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in at{AF_INET, htons(url.address.port), {htonl(url.address.ip)}};
  os::checked(bind(fd.get(), reinterpret_cast<const sockaddr*>(&at), sizeof at), action);
  if (!url.address.is_multicast()) return fd;
  const in_addr interface{htonl(url.interface != 0 ? url.interface : own_ip)};
  if (url.source == 0) {
    set(IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{at.sin_addr, interface});
  } else {
    set(IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP,
        ip_mreq_source{at.sin_addr, interface, {htonl(url.source)}});
  }
  return fd;
}

}  // namespace

Listener::Listener(const FeedUrl& url, std::uint32_t own_ip, std::function<Date()> date)
    : url_(url),
      date_(std::move(date)),
      socket_(open_socket(url, own_ip)),
      datagram_(UINT16_MAX),
      thread_(std::bind_front(&Listener::listen, this)) {}

Backlog Listener::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(heard_, {});
}

std::optional<Date> Listener::last_picture() const {
  const std::scoped_lock lock(mutex_);
  return last_picture_;
}

void Listener::listen(const std::stop_token& stop) {
  FeedReader reader([&](std::span<std::uint8_t> out) { return receive(out, stop); }, date_);
  while (!stop.stop_requested()) {
    FeedPacket packet = reader.next();
    const std::scoped_lock lock(mutex_);
    if (packet.coded && !packet.sound_track) last_picture_ = packet.arrival;
    heard_.push(std::move(packet));
  }
}

std::size_t Listener::receive(std::span<std::uint8_t> out, const std::stop_token& stop) {
  while (unread_.empty()) {
    sockaddr_in from{};
    socklen_t from_bytes = sizeof from;
    const ssize_t got = recvfrom(socket_.get(), datagram_.data(), datagram_.size(), 0,
                                 reinterpret_cast<sockaddr*>(&from), &from_bytes);
    if (stop.stop_requested() || (got < 0 && errno != EINTR)) return 0;
    if (got < 0 || (url_.source != 0 && ntohl(from.sin_addr.s_addr) != url_.source)) continue;
    unread_ = ByteView(datagram_).first(got);
    if (url_.is_rtp) unread_ = rtp_payload(unread_);
  }
  const std::size_t count = std::min(out.size(), unread_.size());
  std::ranges::copy(unread_.first(count), out.begin());
  unread_ = unread_.subspan(count);
  return count;
}

}  // namespace kvod::capture
