#pragma once

#include <span>

#include "lab/baselines/demand.h"
#include "lab/report/series.h"

// The server streams that each design needs for normal play. `playing` is Demand::playing_at.
namespace kvod::lab {

// One node's misses, if it keeps the `memory` seconds of film that were last asked for, in pieces
// `piece` seconds long. `plays` are that node's, in order of their start, and it has been through
// those of an `earlier` run already.
Series lru_cache(std::span<const Play> plays, Seconds memory, Seconds piece, Seconds duration,
                 std::span<const Play> earlier = {});

// The misses of all nodes, if each holds the `memory` seconds of film that are likeliest to be
// played there, and was told beforehand which those are.
Series fixed_cache(const Audience& audience, const Demand& demand, Seconds memory);

// The same cache with all that kvod has, but for the multicast between nodes. It also keeps film
// between its viewers, within the synch buffer, and their boxes take `box_memory` of it early. Its
// scans have tracks of their own, and are counted here.
Series fair_cache(const Audience& audience, const Demand& demand, Seconds box_memory);

// Each node keeps the film between two of its own viewers, the closest pairs first. The
// streams that it would take to fill those intervals are not counted.
double interval_caching(std::span<const Play> playing, const ClusterSpec& cluster);

// A title's service streams are `interval` apart, and run only while they have riders. A viewer
// joins the next one ahead through a patch and a ring of their own; with no room for the ring, or
// nobody to share with, they keep a private stream.
double textbook_split_and_merge(std::span<const Play> playing, Seconds now, Seconds interval,
                                const Audience& audience);

// The fewest streams that could serve one instant, if regrouping were free. Each node holds the
// film from a stream back to its own last rider, less the `box_memory` that the rider holds.
class IdealGrouping {
 public:
  IdealGrouping(const ClusterSpec& cluster, Seconds box_memory)
      : cluster_(cluster), box_memory_(box_memory) {}

  // Fastest on instants that are alike, one after another.
  double streams(std::span<const Play> playing);

 private:
  ClusterSpec cluster_;
  Seconds box_memory_;
  Seconds worth_ = 100;  // of a stream, in seconds of memory
};

}  // namespace kvod::lab
