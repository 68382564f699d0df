#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/net/connection.h"
#include "client/gateway/web/approach.h"

namespace kvod::gateway::web {

using Request = boost::beast::http::request<boost::beast::http::string_body>;

struct Reading {
  Request request;
  boost::system::error_code failure;  // if so, the connection is to end
};

// `most_body_bytes` is shown the head of a request that has a body.
boost::asio::awaitable<Reading> read_request(
    net::Connection& connection, boost::beast::flat_buffer& input,
    const std::function<std::size_t(const Request&)>& most_body_bytes);
// Whether the peer is still there to be told of that failure.
bool is_malformed(const boost::system::error_code& failure);

LastHop last_hop_of(const net::Connection& connection);

}  // namespace kvod::gateway::web
