#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/io/loop.h"
#include "base/io/refusals.h"
#include "base/io/usage.h"
#include "protocol/wire/inlet.h"
#include "protocol/wire/network.h"

namespace kvod {
class Footprint;
}

namespace kvod::io {

class BlockPool;

inline constexpr int kControlLanes = 2;

struct UdpOptions {
  // Interfaces by name. Empty: the one that has the port's own address.
  std::string join_interface;
  std::string send_interface;  // for multicast
  int ttl = 0;                 // of multicast; 0 never leaves this machine
  int dscp = 0;
  bool gro = true;
  bool stamp_arrivals = false;  // the kernel times all arrivals, and not only a node's unicast
  // Threads that read the groups and the media lanes, and copy film into blocks. None: the loop
  // does.
  int receive_workers = 0;
  bool join_worker = false;  // a thread joins and leaves groups, a moment after it is asked
  // Sockets that share each port's address: one, or more than kControlLanes. Boxes' messages have a
  // lane, link messages another, and media the rest by title, so that none crowds out another.
  int lanes = 1;
  // So many more, after those, which LanePorts read. Boxes' envelopes then go to them by
  // subscriber.
  int box_lanes = 0;
  // For a node, whose receivers must not suffer for each other. It costs a socket for each thread.
  bool sends_to_many = false;
  // Such a node sends long trains of this pool's blocks without copying them.
  const BlockPool* lends_from = nullptr;
  // If there are any, multicast goes through them instead of the network's own routers.
  std::vector<Address> relays;
  // Toward the relays. Every port that multicasts must be on it. A box leaves it out, and so
  // follows its machine's addresses.
  std::uint32_t own_ip = 0;
};

struct UdpCounters {
  std::uint64_t datagrams_received = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_lent = 0;     // of those, the ones that were not copied
  std::uint64_t bytes_sent = 0;         // whole datagrams, without IP and UDP headers
  std::uint64_t receive_overflows = 0;  // trains and datagrams that a full socket buffer lost
  std::uint64_t send_drops = 0;         // the kernel refused them
  std::uint64_t join_failures = 0;
  std::uint64_t groups = 0;  // joined now
  Refusal last_send_drop;
  Refusal last_join_failure;
};

// The UDP path that all the ports on one loop share: counters, receive buffers, and one socket
// for each joined group, whose datagrams go to every port that is a member. It outlives its ports.
class Udp {
 public:
  Udp(Loop& loop, UdpOptions options);
  ~Udp();

  // Whose film the receive workers copy into blocks. Anyone else's comes a datagram at a time.
  void expect_film_from(const std::vector<Address>& sources);

  Loop& loop() const;
  UdpCounters counters() const;
  std::vector<Address> silent_relays() const;
  std::deque<Usage> take_usage();

 private:
  friend class LanePort;
  friend class Port;
  class State;
  std::unique_ptr<State> state_;
};

// One endpoint's unicast socket, memberships and timer:
//
//   io::Port port(udp, address);
//   server::Server server(..., port);
//   port.drive(server);
//   loop.run();
//
// A port may not be destroyed from within a call to its own endpoint, nor outlive it while the loop
// runs.
class Port final : public wire::Network {
 public:
  // Port 0 takes any free one. Throws Error if it cannot bind.
  Port(Udp& udp, Address address);
  ~Port() override;

  Address address() const;

  // Feeds the endpoint datagrams and time, and reads its deadline before the loop sleeps.
  void drive(wire::Endpoint& endpoint);
  // For thousands on one loop: reads the deadline only after the port's own calls to the endpoint,
  // and at `refresh`, which must follow any other call. It replaces an earlier endpoint. A beacon
  // that repeats the last one waits for the port's next call, and then comes with its true time, or
  // with that of the last `refresh` if that is later. For a second after a `refresh`, none waits.
  void drive_among_many(wire::Endpoint& endpoint);
  void refresh();
  // Among many: `outline` is called now and then, to add what the inlet and the endpoint use most.
  // The port prefetches that before it calls them.
  void prefetch_by(std::function<void(Footprint& inlet, Footprint& endpoint)> outline);
  // Among many: while beacons come unchanged, the endpoint is not woken before `deadline()`. So it
  // learns late of those that its inlet loses.
  void sleep_amid_beacons(std::function<Time()> deadline);
  // For endpoints that keep their film in one place. Of those in a group, only the one that has
  // been there longest is given its film. Call it before any join.
  void share_film();
  // From now on `inlet` decides which datagrams the endpoint gets, and when.
  void listen_through(wire::Inlet& inlet);

  void send(Address to, ByteView datagram) override;
  void send(Address to, wire::Train train) override;
  void join(Address group, Address source) override;  // joining twice is joining once
  void leave(Address group) override;
  Time arrival(Time now) const override;
  Time departure(Time /*now*/) const override { return Loop::now(); }
  Time caught_up_at(Time now) const override;

 private:
  friend class LanePort;
  friend class Udp;
  class State;
  std::unique_ptr<State> state_;
};

// This machine's address on the way to `peer`, for a box to bind. Sends nothing.
std::uint32_t local_ip_toward(Address peer);

// For a process that has a socket for each of thousands of boxes or groups.
void raise_file_limit();

}  // namespace kvod::io
