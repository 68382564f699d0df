#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "base/core/time.h"
#include "client/gateway/incidents.h"
#include "client/gateway/lobby.h"

namespace kvod::gateway {

// One peer's connection, with the limits that keep it from disturbing others whatever protocol it
// speaks. It is used on its socket's strand.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  // It starts in the lobby.
  static std::shared_ptr<Channel> open(Socket socket, Lobby::Host host, Lobby& lobby,
                                       Incidents& incidents);

  Socket& socket() { return socket_; }

  // Goes on in TLS if that is what the peer begins with.
  boost::asio::awaitable<void> offer_tls(boost::asio::ssl::context& context);
  bool is_encrypted() const { return tls_.has_value(); }
  // No other machine can read it: it is encrypted, or its peer is on this one.
  bool is_private() const;

  // What Asio and Beast need of a stream.
  using executor_type = Socket::executor_type;
  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }
  template <typename Buffers, typename Handler>
  auto async_read_some(const Buffers& buffers, Handler&& handler) {
    return tls_ ? tls_->async_read_some(buffers, std::forward<Handler>(handler))
                : socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Buffers, typename Handler>
  auto async_write_some(const Buffers& buffers, Handler&& handler) {
    return tls_ ? tls_->async_write_some(buffers, std::forward<Handler>(handler))
                : socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  // A connection that is not watching a film is in the lobby, and may be closed to make room.
  void set_watching(bool watching);
  bool is_watching() const { return !place_; }
  // Each replaces the last.
  void close_after(Duration patience);
  void keep_open() { deadline_.cancel(); }
  void close();
  // If the peer's host has been asked in vain for half a minute. One that only reads slowly
  // answers. The kernel would take a quarter of an hour, all the while the player counted as a
  // screen.
  void close_if_vanished();
  void count(Incident incident) { incidents_.count(incident); }

  // To be awaited before each message is acted on. It holds back a peer that sends more of them
  // than any player needs, and TCP then holds back the rest.
  boost::asio::awaitable<void> take_turn();

  // For use while the peer is owed an answer. It may return early, and throws if the peer hangs up.
  boost::asio::awaitable<void> sleep_until_woken();
  void wake();
  bool peer_has_hung_up();

 private:
  Channel(Socket socket, Lobby::Host host, Lobby& lobby, Incidents& incidents);

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_;
  Lobby::Host host_;
  Lobby& lobby_;
  Incidents& incidents_;
  std::optional<Lobby::Place> place_;
  boost::asio::steady_timer deadline_;
  boost::asio::steady_timer nap_;
  Time next_turn_;
};

}  // namespace kvod::gateway
