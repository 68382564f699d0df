#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "base/core/time.h"
#include "base/net/lobby.h"

namespace kvod::net {

// A connection that a listener has accepted, with what keeps a stranger from holding on to it: a
// deadline, and a place in the lobby. It is used on its socket's strand.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  Connection(Socket socket, Lobby::Host host, Lobby& lobby);
  Connection(const Connection&) = delete;
  virtual ~Connection() = default;

  Socket& socket() { return socket_; }

  // Goes on in TLS if that is what the peer begins with.
  boost::asio::awaitable<void> offer_tls(boost::asio::ssl::context& context);
  bool is_encrypted() const { return tls_.has_value(); }
  SSL* tls_session() { return tls_ ? tls_->native_handle() : nullptr; }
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

  // These block, and fail once the peer has moved nothing for 5 s. They are for a thread that has
  // an encrypted connection to itself, out of the lobby and with no deadline.
  std::optional<std::size_t> read_some_blocking(boost::asio::mutable_buffer room);
  bool write_blocking(boost::asio::const_buffer bytes);

  // One that is in the lobby may be closed to make room.
  void enter_lobby();
  void leave_lobby() { place_.reset(); }
  bool is_in_lobby() const { return place_.has_value(); }
  // Each replaces the last.
  void close_after(Duration patience);
  void keep_open() { deadline_.expires_at(kNever); }
  void close();

 protected:
  virtual void note_eviction() {}

 private:
  // The socket as TLS sees it. Asio's own blocking calls would wait for ever.
  struct Wire {
    using executor_type = Socket::executor_type;
    using lowest_layer_type = Socket::lowest_layer_type;

    explicit Wire(Socket& socket) : socket(socket) {}

    executor_type get_executor() { return socket.get_executor(); }
    lowest_layer_type& lowest_layer() { return socket.lowest_layer(); }
    template <typename Buffers, typename Handler>
    auto async_read_some(const Buffers& buffers, Handler&& handler) {
      return socket.async_read_some(buffers, std::forward<Handler>(handler));
    }
    template <typename Buffers, typename Handler>
    auto async_write_some(const Buffers& buffers, Handler&& handler) {
      return socket.async_write_some(buffers, std::forward<Handler>(handler));
    }
    std::size_t read_some(boost::asio::mutable_buffer room, boost::system::error_code& failure);
    std::size_t write_some(boost::asio::const_buffer bytes, boost::system::error_code& failure);

    Socket& socket;
  };

  Socket socket_;
  std::optional<boost::asio::ssl::stream<Wire>> tls_;
  Lobby::Host host_;
  Lobby& lobby_;
  std::optional<Lobby::Place> place_;
  boost::asio::steady_timer deadline_;
};

}  // namespace kvod::net
