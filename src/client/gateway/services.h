#pragma once

#include <boost/asio/any_io_executor.hpp>

#include "client/gateway/library.h"
#include "operate/cluster/cluster.h"
#include "protocol/auth/token.h"

namespace kvod::gateway {

class Rack;

// What every connection shares.
struct Services {
  const cluster::Cluster& cluster;
  const auth::Keys& keys;
  const Library& library;
  Rack& rack;
  boost::asio::any_io_executor errands;  // for work that blocks: one job at a time

  // Empty unless `text` is a genuine token that has not expired.
  std::optional<auth::Token> check_token(std::string_view text) const {
    const auto token = auth::Token::parse(text);
    if (!token || !token->is_genuine(keys) || !token->claim.admits(auth::wall_now())) {
      return std::nullopt;
    }
    return token;
  }
};

}  // namespace kvod::gateway
