#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <map>

#include "base/core/footprint.h"
#include "base/io/interfaces.h"
#include "base/io/joiner.h"
#include "base/io/receive_workers.h"
#include "base/io/receiver.h"
#include "base/io/schedule.h"
#include "base/io/sender.h"
#include "base/io/udp.h"
#include "service/relay/overlay.h"

// What udp.cpp and port.cpp share. A datagram is read from its socket, offered to each port that
// hears that socket, lost or delayed by the port's inlet if it has one, and then delivered.
namespace kvod::io {

class Udp::State {
 public:
  State(Loop& loop, UdpOptions options);

  void open_overlay(Udp& udp);
  void send(SendSockets& sockets, Address to, ByteView datagram);
  void send(SendSockets& sockets, Address to, const wire::Train& train);
  relay::Detour detour(Address group) { return overlay_->detour(group); }  // if it has relays
  void read_unicast(Time now, Socket& socket, Port::State& port);
  void join(Channel channel, Port::State& port);
  void leave(Address group, Port::State& port);
  void forget(Port::State& port);
  UdpCounters counters();
  std::vector<Address> silent_relays() const;

  Loop& loop;
  const UdpOptions options;
  Refusals join_failures;
  const std::unique_ptr<Joiner> joiner;  // outlives the groups' sockets
  Receiver receiver;
  ReceiveWorkers receive_workers;
  SendTally sent;
  Sender sender{sent};
  // What the LanePorts have read, and lost.
  std::atomic<std::uint64_t> lanes_datagrams = 0;
  std::atomic<std::uint64_t> lanes_overflows = 0;
  std::optional<Time> delivery_arrived;  // of the one in hand, whose cargo arrived with it

 private:
  struct Group {
    std::uint32_t own_ip = 0;
    // Where it is joined, or is about to be. kNone once the kernel has refused.
    std::shared_ptr<std::atomic<int>> interface;
    std::shared_ptr<Socket> socket;
    std::optional<Watch> watch;
    std::optional<ReceiveWorkers::Loan> loan;  // in place of those two
    absl::flat_hash_set<Port::State*> members;
    std::vector<Port::State*> sharers;  // the members that share their film, oldest first
    Address address;
    ParcelRef last_beacon;  // it stands for its repeats, and so stays in the cache
  };

  std::optional<relay::Detour> route(SendSockets& sockets, Address to);
  int interface_for(Channel channel, const Group& group);
  std::shared_ptr<Socket> open_member(Channel channel, Group& group);
  void listen(Channel channel, Group& group);
  void mend_memberships(Time now);
  void read_group(Time now, Group& group);
  void offer(Time now, Group& group, std::span<const ParcelRef> parcels);

  Interfaces interfaces_;
  Timer mend_timer_;
  std::map<Channel, Group> groups_;
  std::vector<ParcelRef> parcels_;
  std::optional<relay::Overlay> overlay_;
  std::optional<Port> overlay_port_;
};

class Port::State {
 public:
  State(Udp::State& udp, Address address);

  void offer(Time now, const ParcelRef& parcel, std::optional<Address> group = {});
  void offer(Time now, const Haul& haul, std::optional<Address> group = {});
  void offer_repeat(Time now, const ParcelRef& repeat, const ParcelRef& beacon, Address group);
  void prefetch_for_repeat() const;
  void deliver_due(Time now) { arriving_.release_due(now); }
  void refresh();

  Footprint inlet_footprint;
  Footprint endpoint_footprint;
  std::function<void(Footprint&, Footprint&)> outline;
  std::function<Time()> deadline_amid_beacons;
  Udp::State& udp;
  wire::Inlet* inlet = nullptr;
  const Lanes lanes;
  const Address address;
  SendSockets send_sockets;
  wire::Endpoint* endpoint = nullptr;
  Timer timer;
  bool among_many = false;
  bool shares_film = false;
  std::optional<Time> arrived;  // of the datagram in hand
  Time prompt_until;            // until then no beacon waits, since the owner may call again
  Time called;                  // the endpoint's time must never go back from this
  absl::flat_hash_map<Address, std::uint32_t> groups;  // and the source of each

 private:
  struct Delivery {
    Address from;
    ParcelRef parcel;
    std::shared_ptr<wire::Block> block;  // in place of a parcel
    std::size_t first = 0;
    wire::Mask datagrams = 1;  // bit i stands for datagram first + i of either
    Time arrived{};
  };
  struct Repeat {
    Time entered;
    ParcelRef beacon;
    Address group;
  };
  static constexpr std::size_t kMostRepeats = 10;

  void wake(Time now);
  void prefetch(Time now) const;
  void retrace();
  void hand_over_repeats(Time now);
  wire::Arrivals admit(const wire::Inlet::Offer& offer);
  void enter(wire::Inlet::Offer offer, Delivery delivery);
  void deliver(Time now, const Delivery& delivery);
  void deliver_parcel(Time now, const Delivery& delivery);

  // Each port has its own, so that one box takes a whole block while it is in the cache, and leaves
  // that memory to the next. In one queue a crowd would all take each train before any had the
  // next.
  Schedule<Delivery> arriving_;
  Time may_sleep_until_;  // while repeats come
  absl::InlinedVector<Repeat, kMostRepeats> repeats_;
  std::list<Watch> watches_;
  std::list<ReceiveWorkers::Loan> loans_;
};

}  // namespace kvod::io
