#include "client/gateway/rtsp/carrier.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "base/core/error.h"
#include "base/os/descriptor.h"
#include "client/gateway/rtsp/rtp.h"

namespace kvod::gateway::rtsp {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

std::string interleave(std::uint16_t channel, const std::string& packet) {
  return std::string{'$', static_cast<char>(channel), static_cast<char>(packet.size() >> 8),
                     static_cast<char>(packet.size())} +
         packet;
}

// With the film on UDP the control connection is silent, so the kernel has to ask after the host.
void probe_every_second(asio::ip::tcp::socket& control) {
  for (const auto& [option, value] :
       {std::pair{TCP_KEEPIDLE, 1}, {TCP_KEEPINTVL, 1}, {TCP_KEEPCNT, 120}}) {
    os::checked(::setsockopt(control.native_handle(), IPPROTO_TCP, option, &value, sizeof value),
                "set a socket option");
  }
}

}  // namespace

std::vector<std::string> Carrier::UdpPath::receive() {
  constexpr int kMostAtOnce = 8;
  std::vector<std::string> packets;
  for (int tries = 0; tries < kMostAtOnce; ++tries) {
    std::array<char, 1500> packet;
    udp::endpoint from;
    boost::system::error_code none_left;
    const std::size_t bytes = socket.receive_from(asio::buffer(packet), from, 0, none_left);
    if (none_left) break;
    if (from.address() != player.address()) continue;
    if (!std::exchange(latched, true)) player = from;
    packets.emplace_back(packet.data(), bytes);
  }
  return packets;
}

void Carrier::UdpPath::send(std::string_view packet) {
  boost::system::error_code lost;  // like any other datagram on the way
  socket.send_to(asio::buffer(packet), player, 0, lost);
}

Carrier::Carrier(Transport transport, asio::ip::tcp::socket& control, Outbox& outbox)
    : transport_(transport),
      control_(control),
      outbox_(outbox),
      rtp_{udp::socket(control.get_executor()),
           {control.remote_endpoint().address(), transport.rtp}},
      rtcp_{udp::socket(control.get_executor()), {rtp_.player.address(), transport.rtcp}} {
  if (transport.interleaved) return;
  bind_neighbors(control.local_endpoint().address());
  // A full queue toward one player must not hold up the thread, and a key frame has to fit in it.
  for (UdpPath* path : {&rtp_, &rtcp_}) path->socket.non_blocking(true);
  rtp_.socket.set_option(udp::socket::send_buffer_size(1 << 20));
  probe_every_second(control);
}

// RTP takes an even port and RTCP the next one (RFC 3550, 11).
void Carrier::bind_neighbors(const asio::ip::address& own) {
  constexpr int kTries = 64;
  rtcp_.socket.open(udp::v4());
  for (int tries = 0; tries < kTries; ++tries) {
    rtp_.socket = udp::socket(control_.get_executor(), {own, 0});
    const std::uint16_t port = rtp_.socket.local_endpoint().port();
    if (port % 2 != 0) continue;
    boost::system::error_code taken;
    if (!rtcp_.socket.bind({own, static_cast<std::uint16_t>(port + 1)}, taken).failed()) return;
  }
  throw Error("no pair of UDP ports is free");
}

std::string Carrier::describe() const {
  if (transport_.interleaved) {
    return fmt::format("RTP/AVP/TCP;unicast;interleaved={}-{}", transport_.rtp, transport_.rtcp);
  }
  if (!transport_.raw.empty()) {
    return fmt::format("{};unicast;client_port={};server_port={}", transport_.raw, transport_.rtp,
                       rtp_.socket.local_endpoint().port());
  }
  return fmt::format("RTP/AVP;unicast;client_port={}-{};server_port={}-{}", transport_.rtp,
                     transport_.rtcp, rtp_.socket.local_endpoint().port(),
                     rtcp_.socket.local_endpoint().port());
}

void Carrier::send_rtp(const std::vector<std::string>& packets) {
  if (transport_.interleaved) {
    std::string together;
    for (const std::string& packet : packets) together += interleave(transport_.rtp, packet);
    if (!together.empty()) outbox_.send(std::move(together));
  } else {
    rtp_.receive();
    const std::size_t header = transport_.raw.empty() ? 0 : RtpStream::kHeaderBytes;
    for (const std::string_view packet : packets) rtp_.send(packet.substr(header));
  }
}

void Carrier::send_rtcp(const std::string& packet) {
  if (transport_.interleaved) return outbox_.send(interleave(transport_.rtcp, packet));
  if (transport_.raw.empty()) rtcp_.send(packet);
}

std::vector<std::string> Carrier::receive_rtcp() {
  return transport_.interleaved ? std::vector<std::string>() : rtcp_.receive();
}

void Carrier::expect_new_ports() { rtp_.latched = rtcp_.latched = false; }

std::optional<Carrier::Acknowledgement> Carrier::acknowledgement(Time now) const {
  tcp_info info{};
  socklen_t size = sizeof info;
  int in_kernel = 0;
  if (::getsockopt(control_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      ::ioctl(control_.native_handle(), SIOCOUTQ, &in_kernel) != 0) {
    return std::nullopt;
  }
  // A message that is partly written counts twice, which errs toward less.
  const std::uint64_t unacknowledged = outbox_.unwritten_bytes() + in_kernel;
  return Acknowledgement{now - std::chrono::milliseconds(info.tcpi_last_ack_recv),
                         control_bytes() - std::min(unacknowledged, control_bytes())};
}

}  // namespace kvod::gateway::rtsp
