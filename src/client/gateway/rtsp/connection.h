#pragma once

#include "client/gateway/channel.h"
#include "client/gateway/services.h"

namespace kvod::gateway::rtsp {

// Serves one player until it hangs up. Its session lasts as long as the connection does, so a pause
// may be of any length.
boost::asio::awaitable<void> serve(std::shared_ptr<Channel> channel, const Services& services);

}  // namespace kvod::gateway::rtsp
