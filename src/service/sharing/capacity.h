#pragma once

#include <array>
#include <cstddef>

#include "service/sharing/messages.h"

// All the room that admission keeps, and for whom. From the top of a node's stream budget down:
//
//   repair and bursts   nobody may reserve it
//   a failure           this node's share of a failed peer's load
//   controls            the interaction pool: a floor within one budget, not a pool of its own
//   scattering          for viewers who share a stream or have paused, and so hold none
//   the rest            for newcomers
namespace kvod::sharing {

// The layers that servers and access nodes have alike.
class Capacity {
 public:
  std::size_t whole() const { return whole_; }  // all that may be reserved

  // What comes free is then kept from lower priorities, until that one has had time to ask again.
  void turn_away(Seconds now, Priority priority);

 protected:
  Capacity(double streams, int peers, double pool_share);

  // What is left under `for_failure`, and under so many interaction pools.
  std::size_t below(std::size_t for_failure, std::size_t pools) const;
  std::size_t share_of_a_peer() const { return share_of_a_peer_; }
  bool outranked(Seconds now, Priority priority) const;

 private:
  std::size_t whole_;
  std::size_t share_of_a_peer_;
  std::size_t pool_;
  std::array<Seconds, raw(Priority::kControl)> turned_away_at_;
};

class ServerCapacity : public Capacity {
 public:
  ServerCapacity(double streams, int servers) : Capacity(streams, servers, 0.03) {}

  bool has_room(Seconds now, std::size_t wanted, Priority priority) const;
  std::size_t for_newcomers() const { return below(for_failure(), 1); }

  // A dead server's load spreads over all the others, but a title's spreads over its other holders
  // alone, and each of them runs about as many of its streams as this one.
  void note_title(std::size_t streams, std::size_t copies);
  void forget_titles() { share_of_a_title_ = 0; }

 private:
  std::size_t for_failure() const;

  std::size_t share_of_a_title_ = 0;
};

// The sums over the servers that are up.
struct ServersLoad {
  double servers = 0;
  double reserved = 0;
  double capacity = 0;
};

// An access node's. Most controls reuse the viewer's own stream, so its pool can be smaller.
class PlantCapacity : public Capacity {
 public:
  PlantCapacity(double streams, int nodes) : Capacity(streams, nodes, 0.015), nodes_(nodes) {}

  bool has_room(Seconds now, std::size_t wanted, Priority priority) const;
  // A box that comes home frees another node's room for a failure, so it may use all but this
  // one's.
  bool has_room_for_homecoming(std::size_t wanted) const {
    return wanted <= below(for_failure(), 0);
  }
  // Whether the servers, less one, would have room if the viewers scattered. Only access nodes can
  // count viewers, and each takes the others to have as many of their own as it has.
  bool servers_have_room(const ServersLoad& load) const;

  // A guest was adopted, and so uses the room that is kept for a failure.
  void count(bool guest, int change);
  bool has_guests() const { return guests_ > 0; }

 private:
  std::size_t for_failure() const;

  int nodes_;
  std::size_t viewers_ = 0;
  std::size_t guests_ = 0;
};

}  // namespace kvod::sharing
