#pragma once

#include <absl/container/node_hash_map.h>

#include "service/sharing/access/controls.h"

namespace kvod::sharing {

// Room is kept for one failure. After more, a viewer may have no stream while others hold streams
// that they will not need for a while. Those then give them up, and ask again in time.
class Lender {
 public:
  Lender(absl::node_hash_map<ViewerId, Viewer>& viewers,
         const absl::node_hash_map<TitleId, Film>& films, Rings& rings, Feeds& feeds,
         Controls& controls)
      : viewers_(viewers), films_(films), rings_(rings), feeds_(feeds), controls_(controls) {}

  // Takes one for each of the hungry, from those with the most film in hand. If there are none, a
  // guest gives a host's back, so that a long outage elsewhere costs the node's own viewers
  // nothing.
  void free_plant_streams(Hungry hungry, Seconds now);
  // Of the feeds from the film's holders that stand still, releases the one that starts last.
  void free_server_stream(const Film& wanted, Seconds now);

 private:
  absl::node_hash_map<ViewerId, Viewer>& viewers_;
  const absl::node_hash_map<TitleId, Film>& films_;
  Rings& rings_;
  Feeds& feeds_;
  Controls& controls_;
  Seconds search_after_ = -kForever;
};

}  // namespace kvod::sharing
