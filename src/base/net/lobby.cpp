#include "base/net/lobby.h"

namespace kvod::net {

Lobby::Place::Place(Lobby& lobby, Host host, std::function<void()> evict)
    : lobby_(lobby), host_(host) {
  const std::scoped_lock lock(lobby.mutex_);
  if (lobby.size_ == lobby.room_) {
    lobby.change(std::get<Host>(*lobby.ranking_.rbegin()),
                 [](Guests& guests) { guests.extract(guests.begin()).mapped()(); });
  }
  arrival_ = ++lobby.arrivals_;
  lobby.change(host, [&](Guests& guests) { guests.emplace(arrival_, std::move(evict)); });
}

Lobby::Place::~Place() {
  const std::scoped_lock lock(lobby_.mutex_);
  lobby_.change(host_, [&](Guests& guests) { guests.erase(arrival_); });
}

std::size_t Lobby::size() const {
  const std::scoped_lock lock(mutex_);
  return size_;
}

void Lobby::change(Host host, const std::function<void(Guests&)>& edit) {
  Guests& guests = hosts_[host];
  const auto rank = [&] { return Rank{guests.size(), ~guests.begin()->first, host}; };
  if (!guests.empty()) ranking_.erase(rank());
  size_ -= guests.size();
  edit(guests);
  size_ += guests.size();
  if (guests.empty()) {
    hosts_.erase(host);
  } else {
    ranking_.insert(rank());
  }
}

}  // namespace kvod::net
