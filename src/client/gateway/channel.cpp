#include "client/gateway/channel.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;

// A key that is held down repeats 30 times a second.
constexpr Duration kTurn = std::chrono::milliseconds(20);
constexpr int kTurnsAtOnce = 100;

}  // namespace

Channel::Channel(Socket socket, Lobby::Host host, Lobby& lobby, Incidents& incidents)
    : socket_(std::move(socket)),
      host_(host),
      lobby_(lobby),
      incidents_(incidents),
      deadline_(socket_.get_executor()) {}

std::shared_ptr<Channel> Channel::open(Socket socket, Lobby::Host host, Lobby& lobby,
                                       Incidents& incidents) {
  std::shared_ptr<Channel> channel(new Channel(std::move(socket), host, lobby, incidents));
  channel->set_watching(false);
  return channel;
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

asio::awaitable<void> Channel::take_turn() {
  const Time now = std::chrono::steady_clock::now();
  next_turn_ = std::max(next_turn_, now - kTurnsAtOnce * kTurn) + kTurn;
  if (next_turn_ <= now) co_return;
  incidents_.count(Incident::kThrottled);
  asio::steady_timer turn(get_executor(), next_turn_);
  co_await turn.async_wait(asio::use_awaitable);
}

}  // namespace kvod::gateway
