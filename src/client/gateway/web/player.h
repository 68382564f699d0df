#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/message.hpp>

#include "client/gateway/services.h"

namespace kvod::gateway::web {

using Request = boost::beast::http::request<boost::beast::http::empty_body>;

// The page's WebSocket. The page sends {"token", "title", "frame"}, and from then on lines for the
// remote control. It gets notices, each a line of JSON, and the messages of a Feed.
boost::asio::awaitable<void> serve_player(boost::asio::ip::tcp::socket socket, Request upgrade,
                                          const Services& services);

}  // namespace kvod::gateway::web
