#pragma once

#include <memory>

#include "base/net/connection.h"
#include "client/gateway/incidents.h"

namespace kvod::gateway {

using net::Lobby;

// One peer's connection, with the limits that keep it from disturbing others whatever protocol it
// speaks. It is used on its socket's strand.
class Channel : public net::Connection {
 public:
  // It starts in the lobby.
  static std::shared_ptr<Channel> open(Socket socket, Lobby::Host host, Lobby& lobby,
                                       Incidents& incidents);

  std::shared_ptr<Channel> shared_from_this() {
    return std::static_pointer_cast<Channel>(Connection::shared_from_this());
  }

  // A connection that is not watching a film is in the lobby, and may be closed to make room.
  void set_watching(bool watching) { watching ? leave_lobby() : enter_lobby(); }
  bool is_watching() const { return !is_in_lobby(); }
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

  void note_eviction() override { count(Incident::kEvicted); }

  Incidents& incidents_;
  boost::asio::steady_timer nap_;
  Time next_turn_;
};

}  // namespace kvod::gateway
