#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <functional>

#include "base/core/trouble.h"
#include "client/gateway/current_keys.h"
#include "client/gateway/incidents.h"
#include "client/gateway/library.h"
#include "client/gateway/lobby.h"
#include "client/gateway/pass.h"
#include "operate/cluster/cluster.h"
#include "protocol/auth/token.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace kvod::gateway {

class Attachments;
class Rack;
namespace hls {
class Sessions;
}
namespace rtsp {
class PassBook;
}

// What every connection shares.
struct Services {
  const cluster::Cluster& cluster;
  const cluster::Node& node;
  const CurrentKeys& keys;
  const Library& library;
  Attachments& attachments;
  Rack& rack;
  hls::Sessions& hls;
  rtsp::PassBook& passes;
  Lobby& lobby;
  Incidents& incidents;
  boost::asio::any_io_executor threads;
  boost::asio::any_io_executor errands;      // for work that blocks, on a thread of its own
  boost::asio::any_io_executor encoders;     // for work that takes a processor for long
  boost::asio::ssl::context* tls = nullptr;  // of the web port, if it has a certificate
  std::function<Troubles()> troubles;        // anybody may read them

  // Empty unless `text` is a genuine token that has not expired, or whose pass shows that its
  // viewing began before it did.
  std::optional<auth::Token> check_token(std::string_view text,
                                         const std::optional<Pass>& pass = {}) const {
    auto token = auth::Token::parse(text);
    const auth::WallTime now = auth::wall_now();
    const auth::Keys current = keys.get();
    if (token && token->is_genuine(current) &&
        (token->claim.admits(now) || (pass && token->claim.continues(now) &&
                                      pass->holds(current, token->claim.screen_id(), now)))) {
      return token;
    }
    incidents.count(Incident::kBadToken);
    return std::nullopt;
  }

  // What to tell the viewer of a token that has failed that check.
  const char* fault_of_token(std::string_view text) const {
    if (text.empty()) return "this needs a token; use the link that your provider sent you";
    const auto token = auth::Token::parse(text);
    return token && token->is_genuine(keys.get())
               ? "your token has expired; ask your provider for a new link"
               : "your token is not valid; check that the whole link was copied";
  }
};

}  // namespace kvod::gateway
