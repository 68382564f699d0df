#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "base/io/lane_threads.h"
#include "lab/emulator/emulated_port.h"
#include "lab/line/link.h"

namespace kvod::emulator {

// The link of a server or an access node, in front of its real port.
class NodeLink final : public EmulatedPort {
 public:
  // Whoever is not among `nodes` is a box.
  NodeLink(io::Loop& loop, io::Port& port, line::Link link,
           absl::flat_hash_map<Address, lab::Role> nodes);

  void send(Address to, ByteView datagram) override;
  void send(Address to, wire::Train train) override;

  // What a lane hears, and what it sends through this, passes the same link. It must go before this
  // does.
  std::unique_ptr<wire::Network> wrap_lane(io::Loop& loop, io::LanePort& lane);

  // As line::Link's.
  void impose(std::size_t id, const line::LinkFault& fault);
  void lift(std::size_t id);
  void be_deaf_to(absl::flat_hash_set<std::uint32_t> ips);
  // All the film that the node has sent, whether or not the link carried it.
  std::deque<io::Usage> take_usage() { return sent_.take(); }
  // The ids of the titles that a server has sent any of since the last call.
  absl::flat_hash_set<std::uint64_t> take_titles();

 private:
  class Lane;

  void pass(Departures& way_out, Address to, ByteView datagram);
  void pass(Departures& way_out, Address to, wire::Train train);
  wire::Arrivals arrive(const Offer& offer) override;
  std::optional<lab::Role> role_of(Address address) const;  // none for a group

  std::mutex mutex_;  // over link_, deaf_to_ and titles_
  line::Link link_;
  absl::flat_hash_map<Address, lab::Role> nodes_;
  absl::flat_hash_set<std::uint32_t> deaf_to_;
  io::UsageMeter sent_;
  absl::flat_hash_set<std::uint64_t> titles_;
};

}  // namespace kvod::emulator
