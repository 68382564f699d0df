#pragma once

#include <boost/beast/http/message.hpp>
#include <string>
#include <string_view>

#include "operate/cluster/cluster.h"

// The way by which a request came from its player, through any proxies.
namespace kvod::gateway::web {

using RequestHead = boost::beast::http::request_header<>;

// The connection that brought it here.
enum class LastHop : std::uint8_t { kEncrypted, kWithinMachine, kClear };

enum class Exposure : std::uint8_t {
  kNone,
  kOnLastHop,
  kBeforeProxy,  // a proxy passed it on, and does not say that it came by HTTPS
};

// Where another machine could have read the request.
Exposure exposure_of(const RequestHead& request, LastHop hop, const cluster::Node& gateway);

// Whether the player has dialled this gateway's own port, with no sign of a proxy or of a browser.
// Both keep a connection after its player has gone.
bool is_direct(const RequestHead& request, LastHop hop, const cluster::Node& gateway);

// Whether the player's next try may lead to another gateway.
bool may_be_balanced(const RequestHead& request, const cluster::Node& gateway);

// The gateway's URL as the request's player knows it, with no slash at its end.
std::string site_of(const RequestHead& request, LastHop hop, const cluster::Node& gateway);

// The path of a gateway's public URL, such as "/tv". It may be empty.
std::string_view prefix_of(const cluster::Node& gateway);

}  // namespace kvod::gateway::web
