#include "base/net/connection.h"

#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "base/core/error.h"

namespace kvod::net {
namespace {

namespace asio = boost::asio;

bool becomes_ready(Connection::Socket& socket, std::int16_t event,
                   boost::system::error_code& failure) {
  constexpr int kPatienceMs = 5000;
  pollfd awaited{socket.native_handle(), event};
  while (true) {
    const int ready = ::poll(&awaited, 1, kPatienceMs);
    if (ready > 0) return true;
    if (ready < 0 && errno == EINTR) continue;
    failure = asio::error::timed_out;
    return false;
  }
}

}  // namespace

std::size_t Connection::Wire::read_some(asio::mutable_buffer room,
                                        boost::system::error_code& failure) {
  return becomes_ready(socket, POLLIN, failure) ? socket.read_some(room, failure) : 0;
}

std::size_t Connection::Wire::write_some(asio::const_buffer bytes,
                                         boost::system::error_code& failure) {
  return becomes_ready(socket, POLLOUT, failure) ? socket.write_some(bytes, failure) : 0;
}

Connection::Connection(Socket socket, Lobby::Host host, Lobby& lobby)
    : socket_(std::move(socket)), host_(host), lobby_(lobby), deadline_(socket_.get_executor()) {}

asio::awaitable<void> Connection::offer_tls(asio::ssl::context& context) {
  constexpr char kHandshakeRecord = 22;  // RFC 8446, 5.1
  char first = 0;
  co_await socket_.async_receive(asio::buffer(&first, 1), Socket::message_peek,
                                 asio::use_awaitable);
  if (first != kHandshakeRecord) co_return;
  tls_.emplace(socket_, context);
  co_await tls_->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
}

bool Connection::is_private() const {
  boost::system::error_code gone;
  const asio::ip::address peer = socket_.remote_endpoint(gone).address();
  return is_encrypted() ||
         (!gone && (peer.is_loopback() || peer == socket_.local_endpoint(gone).address()));
}

std::optional<std::size_t> Connection::read_some_blocking(asio::mutable_buffer room) {
  ensure(tls_ && !place_, "only a peer that has proved itself holds a thread");
  boost::system::error_code failure;
  const std::size_t bytes = tls_->read_some(room, failure);
  return failure ? std::nullopt : std::optional(bytes);
}

bool Connection::write_blocking(asio::const_buffer bytes) {
  ensure(tls_ && !place_, "only a peer that has proved itself holds a thread");
  boost::system::error_code failure;
  asio::write(*tls_, bytes, failure);
  return !failure;
}

// Here and below, what was called off may be on its way already. So it looks again before it
// closes.
void Connection::enter_lobby() {
  if (place_) return;
  place_.emplace(lobby_, host_, [strand = get_executor(), weak = weak_from_this()] {
    asio::post(strand, [weak] {
      if (const auto self = weak.lock(); self && self->is_in_lobby()) {
        self->note_eviction();
        self->close();
      }
    });
  });
}

void Connection::close_after(Duration patience) {
  deadline_.expires_after(patience);
  deadline_.async_wait([weak = weak_from_this()](const boost::system::error_code& replaced) {
    const auto self = replaced ? nullptr : weak.lock();
    if (self && self->deadline_.expiry() <= std::chrono::steady_clock::now()) self->close();
  });
}

void Connection::close() {
  boost::system::error_code closed_already;
  std::ignore = socket_.close(closed_already);
}

}  // namespace kvod::net
