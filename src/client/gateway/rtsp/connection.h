#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "client/gateway/services.h"

namespace kvod::gateway::rtsp {

// Serves one player until it hangs up. Its session lasts as long as the connection does, so a pause
// may be of any length.
boost::asio::awaitable<void> serve(boost::asio::ip::tcp::socket socket, const Services& services);

}  // namespace kvod::gateway::rtsp
