#include "client/gateway/rtsp/carrier.h"

#include "base/core/error.h"

namespace kvod::gateway::rtsp {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

std::string interleave(std::uint16_t channel, const std::string& packet) {
  return std::string{'$', static_cast<char>(channel), static_cast<char>(packet.size() >> 8),
                     static_cast<char>(packet.size())} +
         packet;
}

void send_datagram(udp::socket& socket, const udp::endpoint& to, const std::string& packet) {
  boost::system::error_code lost;  // like any other datagram on the way
  socket.send_to(asio::buffer(packet), to, 0, lost);
}

}  // namespace

Carrier::Carrier(Transport transport, asio::ip::tcp::socket& control, Outbox& outbox)
    : transport_(transport),
      outbox_(outbox),
      player_(control.remote_endpoint().address()),
      rtp_(control.get_executor()),
      rtcp_(control.get_executor()) {
  if (!transport.interleaved) bind_neighbors(control.local_endpoint().address());
}

// RTP takes an even port and RTCP the next one (RFC 3550, 11).
void Carrier::bind_neighbors(const asio::ip::address& own) {
  constexpr int kTries = 64;
  rtcp_.open(udp::v4());
  for (int tries = 0; tries < kTries; ++tries) {
    rtp_ = udp::socket(rtp_.get_executor(), {own, 0});
    const std::uint16_t port = rtp_.local_endpoint().port();
    if (port % 2 != 0) continue;
    boost::system::error_code taken;
    if (!rtcp_.bind({own, static_cast<std::uint16_t>(port + 1)}, taken).failed()) return;
  }
  throw Error("no pair of UDP ports is free");
}

std::string Carrier::describe() const {
  if (transport_.interleaved) {
    return fmt::format("RTP/AVP/TCP;unicast;interleaved={}-{}", transport_.rtp, transport_.rtcp);
  }
  return fmt::format("RTP/AVP;unicast;client_port={}-{};server_port={}-{}", transport_.rtp,
                     transport_.rtcp, rtp_.local_endpoint().port(), rtcp_.local_endpoint().port());
}

void Carrier::send_rtp(const std::vector<std::string>& packets) {
  std::string together;
  for (const std::string& packet : packets) {
    if (transport_.interleaved) {
      together += interleave(transport_.rtp, packet);
    } else {
      send_datagram(rtp_, {player_, transport_.rtp}, packet);
    }
  }
  if (!together.empty()) outbox_.send(std::move(together));
}

void Carrier::send_rtcp(const std::string& packet) {
  if (transport_.interleaved) return outbox_.send(interleave(transport_.rtcp, packet));
  send_datagram(rtcp_, {player_, transport_.rtcp}, packet);
}

}  // namespace kvod::gateway::rtsp
