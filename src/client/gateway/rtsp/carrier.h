#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "client/gateway/outbox.h"
#include "client/gateway/rtsp/message.h"

namespace kvod::gateway::rtsp {

// Takes RTP and RTCP to a player, over UDP or between the answers on its control connection.
// Datagrams go only to the host that made the connection.
class Carrier {
 public:
  Carrier(Transport transport, boost::asio::ip::tcp::socket& control, Outbox& outbox);

  std::string describe() const;  // for the Transport header
  void send_rtp(const std::vector<std::string>& packets);
  void send_rtcp(const std::string& packet);

 private:
  void bind_neighbors(const boost::asio::ip::address& own);

  Transport transport_;
  Outbox& outbox_;
  boost::asio::ip::address player_;
  boost::asio::ip::udp::socket rtp_;
  boost::asio::ip::udp::socket rtcp_;
};

}  // namespace kvod::gateway::rtsp
