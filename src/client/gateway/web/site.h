#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "client/gateway/services.h"

namespace kvod::gateway::web {

// Serves one browser connection: the pages, the catalog, the console's figures, and the player.
boost::asio::awaitable<void> serve(boost::asio::ip::tcp::socket socket, const Services& services);

}  // namespace kvod::gateway::web
