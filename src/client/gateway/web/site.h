#pragma once

#include "client/gateway/channel.h"
#include "client/gateway/services.h"

namespace kvod::gateway::web {

// Serves one browser connection: the pages, the catalog, the console's figures, the player and HLS.
boost::asio::awaitable<void> serve(std::shared_ptr<Channel> channel, const Services& services);

}  // namespace kvod::gateway::web
