#include "client/gateway/channel.h"

#include <netinet/tcp.h>
#include <poll.h>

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
    : Connection(std::move(socket), host, lobby), incidents_(incidents), nap_(get_executor()) {}

std::shared_ptr<Channel> Channel::open(Socket socket, Lobby::Host host, Lobby& lobby,
                                       Incidents& incidents) {
  std::shared_ptr<Channel> channel(new Channel(std::move(socket), host, lobby, incidents));
  channel->set_watching(false);
  return channel;
}

void Channel::close_if_vanished() {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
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
  co_await socket().async_wait(Socket::wait_read, asio::redirect_error(asio::use_awaitable, woken));
  if (woken == asio::error::operation_aborted) co_return;
  if (woken || peer_has_hung_up()) throw boost::system::system_error(asio::error::eof);
  // It has sent something more, which keeps the socket readable.
  nap_.expires_after(std::chrono::milliseconds(50));
  co_await nap_.async_wait(asio::redirect_error(asio::use_awaitable, woken));
}

bool Channel::peer_has_hung_up() {
  pollfd peer{socket().native_handle(), POLLRDHUP};
  return !socket().is_open() || ::poll(&peer, 1, 0) != 0;
}

void Channel::wake() {
  boost::system::error_code closed;
  std::ignore = socket().cancel(closed);
  nap_.cancel();
}

}  // namespace kvod::gateway
