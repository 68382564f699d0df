#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <functional>

#include "base/core/trouble.h"
#include "base/net/lobby.h"
#include "client/gateway/channel.h"
#include "client/gateway/current_keys.h"
#include "client/gateway/incidents.h"
#include "client/gateway/library.h"
#include "operate/cluster/cluster.h"
#include "operate/cluster/drain_switch.h"
#include "protocol/auth/token.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace kvod::gateway {

class Attachments;
class Households;
class Peers;
class Rack;
class Whereabouts;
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
  Households& households;
  Rack& rack;
  hls::Sessions& hls;
  Peers& peers;
  Whereabouts& whereabouts;
  rtsp::PassBook& passes;
  Lobby& lobby;
  Incidents& incidents;
  cluster::DrainSwitch& drain;
  boost::asio::any_io_executor threads;
  boost::asio::any_io_executor errands;      // for work that blocks, on a thread of its own
  boost::asio::any_io_executor encoders;     // for work that takes a processor for long
  boost::asio::ssl::context* tls = nullptr;  // of the web port, if it has a certificate
  std::function<Troubles()> troubles;        // anybody may read them
  std::function<auth::WallTime()> date = auth::wall_now;  // by the store's clock
  std::function<bool()> hub_serves = [] { return true; };

  // Null if it can serve a new player, room aside.
  const char* why_unhealthy() const {
    if (drain.is_draining()) return "draining";
    if (!library.is_loaded()) return "waiting for the store";
    return hub_serves() ? nullptr : "no access node would take its players";
  }

  static constexpr const char* kNeedsTls =
      "without TLS, this gateway serves only its own machine, unless its entry has clear_tokens = "
      "true";

  bool takes_tokens_by(const Channel& channel) const {
    return node.clear_tokens || channel.is_private();
  }

  // Empty unless `text` is a genuine token that has not expired.
  std::optional<auth::Token> check_token(std::string_view text) const {
    auto token = auth::Token::parse(text);
    if (token && token->is_genuine(keys.get()) && token->claim.admits(date())) return token;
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
