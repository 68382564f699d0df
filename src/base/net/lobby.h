#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>

namespace kvod::net {

// The connections that have no claim on a node yet. There is always room for one more, because the
// host that has the most of them gives up its oldest. Safe to use from any thread.
class Lobby {
 public:
  using Host = std::uint32_t;

  class Place {
   public:
    // `evict` is called at most once, on any thread, and must not call back into the lobby.
    Place(Lobby& lobby, Host host, std::function<void()> evict);
    Place(const Place&) = delete;
    ~Place();

   private:
    Lobby& lobby_;
    Host host_;
    std::uint64_t arrival_;
  };

  explicit Lobby(std::size_t room) : room_(room) {}

  std::size_t size() const;

 private:
  using Guests = std::map<std::uint64_t, std::function<void()>>;  // by arrival
  // The greatest is the host with the most guests, and of those the one with the oldest.
  using Rank = std::tuple<std::size_t, std::uint64_t, Host>;

  void change(Host host, const std::function<void(Guests&)>& edit);

  const std::size_t room_;
  mutable std::mutex mutex_;
  std::map<Host, Guests> hosts_;
  std::set<Rank> ranking_;
  std::size_t size_ = 0;
  std::uint64_t arrivals_ = 0;
};

}  // namespace kvod::net
