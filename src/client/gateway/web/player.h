#pragma once

#include "client/gateway/services.h"
#include "client/gateway/web/response.h"

namespace kvod::gateway::web {

// The page's WebSocket. The page sends {"token", "title", "frame"}. Each later message is the frame
// on its screen, or -1, perhaps with the page's clock in milliseconds, and then perhaps a line for
// the remote control: "250@81000 skip -10". It gets notices, each a line of JSON, and the messages
// of a Feed.
boost::asio::awaitable<void> serve_player(std::shared_ptr<Channel> channel, Request upgrade,
                                          const Services& services);

}  // namespace kvod::gateway::web
