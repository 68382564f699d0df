#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "client/gateway/outbox.h"
#include "client/gateway/rtsp/message.h"

namespace kvod::gateway::rtsp {

// Takes RTP and RTCP to a player, over UDP or between the answers on its control connection.
// A raw transport gets only the payloads of RTP.
// Datagrams go only to the host that made the connection.
class Carrier {
 public:
  struct Acknowledgement {
    Time at;
    std::uint64_t control_bytes = 0;
  };

  Carrier(Transport transport, boost::asio::ip::tcp::socket& control, Outbox& outbox);

  std::string describe() const;  // for the Transport header
  void send_rtp(const std::vector<std::string>& packets);
  void send_rtcp(const std::string& packet);
  std::vector<std::string> receive_rtcp();  // over UDP; it does not wait
  // How long RTCP must wait if it is not to overtake the film. FFmpeg reads that port first.
  Duration time_to_drain() const {
    return transport_.interleaved ? Duration() : std::chrono::seconds(1);
  }

  // A NAT may forget its ports during a pause, so the player may show us new ones.
  void expect_new_ports();

  std::uint64_t control_bytes() const { return outbox_.total_bytes(); }
  // The newest from the player's host. Empty once the connection is closed.
  std::optional<Acknowledgement> acknowledgement(Time now) const;

 private:
  // A NAT may change the port that the player named. So the first datagram from its host says
  // where ours must go (latching, RFC 7362). Players send one for this purpose before PLAY.
  struct UdpPath {
    std::vector<std::string> receive();
    void send(std::string_view packet);

    boost::asio::ip::udp::socket socket;
    boost::asio::ip::udp::endpoint player;
    bool latched = false;
  };

  void bind_neighbors(const boost::asio::ip::address& own);

  Transport transport_;
  boost::asio::ip::tcp::socket& control_;
  Outbox& outbox_;
  UdpPath rtp_;
  UdpPath rtcp_;
};

}  // namespace kvod::gateway::rtsp
