#pragma once

#include "client/gateway/services.h"
#include "client/gateway/url.h"
#include "client/gateway/web/response.h"

// One gateway at a time holds an HLS or DASH viewing, since only all of a player's requests tell
// what it does. A balancer may send each to another, so the others pass them on.
namespace kvod::gateway::web {

// Has the request answered by the gateway that holds its viewing, or here if none does.
boost::asio::awaitable<Response> serve_app(const Url& url, const Request& request, Channel& channel,
                                           const Services& services);

// Answers a peer, on a connection that Peers has accepted, for as long as it asks.
boost::asio::awaitable<void> serve_peer(Channel& channel, const Services& services);

}  // namespace kvod::gateway::web
