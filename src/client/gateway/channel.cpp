#include "client/gateway/channel.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;

// A key that is held down repeats 30 times a second.
constexpr Duration kTurn = std::chrono::milliseconds(20);
constexpr int kTurnsAtOnce = 100;
constexpr Duration kGoneAfterSilence = std::chrono::seconds(30);

}  // namespace

Channel::Channel(Socket socket, Lobby::Host host, Lobby& lobby, Incidents& incidents)
    : socket_(std::move(socket)),
      host_(host),
      lobby_(lobby),
      incidents_(incidents),
      deadline_(socket_.get_executor()),
      nap_(socket_.get_executor()) {}

std::shared_ptr<Channel> Channel::open(Socket socket, Lobby::Host host, Lobby& lobby,
                                       Incidents& incidents) {
  std::shared_ptr<Channel> channel(new Channel(std::move(socket), host, lobby, incidents));
  channel->set_watching(false);
  return channel;
}

asio::awaitable<void> Channel::offer_tls(asio::ssl::context& context) {
  constexpr char kHandshakeRecord = 22;  // RFC 8446, 5.1
  char first = 0;
  co_await socket_.async_receive(asio::buffer(&first, 1), Socket::message_peek,
                                 asio::use_awaitable);
  if (first != kHandshakeRecord) co_return;
  tls_.emplace(socket_, context);
  co_await tls_->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
}

bool Channel::is_private() const {
  boost::system::error_code gone;
  const boost::asio::ip::address peer = socket_.remote_endpoint(gone).address();
  return is_encrypted() ||
         (!gone && (peer.is_loopback() || peer == socket_.local_endpoint(gone).address()));
}

void Channel::set_watching(bool watching) {
  if (watching) return place_.reset();
  if (place_) return;
  place_.emplace(lobby_, host_, [strand = get_executor(), weak = weak_from_this()] {
    asio::post(strand, [weak] {
      if (const auto channel = weak.lock()) {
        channel->count(Incident::kEvicted);
        channel->close();
      }
    });
  });
}

void Channel::close_after(Duration patience) {
  deadline_.expires_after(patience);
  deadline_.async_wait([weak = weak_from_this()](const boost::system::error_code& replaced) {
    if (const auto channel = weak.lock(); channel && !replaced) channel->close();
  });
}

void Channel::close() {
  boost::system::error_code closed_already;
  std::ignore = socket_.close(closed_already);
}

void Channel::close_if_vanished() {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  const bool asked_again = info.tcpi_retransmits > 1 || info.tcpi_probes > 1;
  if (asked_again && std::chrono::milliseconds(info.tcpi_last_ack_recv) > kGoneAfterSilence) {
    close();
  }
}

asio::awaitable<void> Channel::take_turn() {
  const Time now = std::chrono::steady_clock::now();
  next_turn_ = std::max(next_turn_, now - kTurnsAtOnce * kTurn) + kTurn;
  if (next_turn_ <= now) co_return;
  incidents_.count(Incident::kThrottled);
  nap_.expires_at(next_turn_);
  co_await nap_.async_wait(asio::use_awaitable);
}

asio::awaitable<void> Channel::sleep_until_woken() {
  boost::system::error_code woken;
  co_await socket_.async_wait(Socket::wait_read, asio::redirect_error(asio::use_awaitable, woken));
  if (woken == asio::error::operation_aborted) co_return;
  if (woken || peer_has_hung_up()) throw boost::system::system_error(asio::error::eof);
  // It has sent something more, which keeps the socket readable.
  nap_.expires_after(std::chrono::milliseconds(50));
  co_await nap_.async_wait(asio::redirect_error(asio::use_awaitable, woken));
}

bool Channel::peer_has_hung_up() {
  pollfd peer{socket_.native_handle(), POLLRDHUP};
  return !socket_.is_open() || ::poll(&peer, 1, 0) != 0;
}

void Channel::wake() {
  boost::system::error_code closed;
  std::ignore = socket_.cancel(closed);
  nap_.cancel();
}

}  // namespace kvod::gateway
