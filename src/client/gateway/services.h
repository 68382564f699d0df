#pragma once

#include <boost/asio/any_io_executor.hpp>

#include "client/gateway/incidents.h"
#include "client/gateway/library.h"
#include "client/gateway/lobby.h"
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
  Lobby& lobby;
  Incidents& incidents;
  boost::asio::any_io_executor errands;  // for work that blocks, on a thread of its own

  // Empty unless `text` is a genuine token that has not expired.
  std::optional<auth::Token> check_token(std::string_view text) const {
    const auto token = auth::Token::parse(text);
    if (token && token->is_genuine(keys) && token->claim.admits(auth::wall_now())) return token;
    incidents.count(Incident::kBadToken);
    return std::nullopt;
  }
};

}  // namespace kvod::gateway
