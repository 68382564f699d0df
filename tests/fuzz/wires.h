#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "protocol/wire/network.h"

namespace kvod::fuzz {

// A lossless network in virtual time, on which some hosts' datagrams are rewritten as they leave.
// It throws std::logic_error if an endpoint spins or floods it.
class Wires {
 public:
  class Host final : public wire::Network {
   public:
    Host(Wires& wires, Address address) : address(address), wires_(wires) {}

    void send(Address to, ByteView datagram) override;
    void send(Address to, wire::Train train) override;
    void join(Address group, Address /*source*/) override { groups_.insert(group); }
    void leave(Address group) override { groups_.erase(group); }

    const Address address;
    wire::Endpoint* endpoint = nullptr;
    std::function<void(Bytes& datagram)> tamper;

   private:
    friend class Wires;
    Wires& wires_;
    std::set<Address> groups_;
  };

  Host& add_host();
  void after(Duration delay, std::function<void(Time)> task);
  void run(Duration length);
  Time now() const { return now_; }

 private:
  void deliver(Address from, Address to, ByteView datagram);
  void turn();

  Time now_{std::chrono::seconds(1000)};
  std::deque<Host> hosts_;
  std::multimap<Time, std::function<void(Time)>> tasks_;
};

}  // namespace kvod::fuzz
