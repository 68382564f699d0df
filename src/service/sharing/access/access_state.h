#pragma once

#include <absl/container/node_hash_map.h>

#include "service/sharing/access/controls.h"
#include "service/sharing/access/lender.h"
#include "service/sharing/access/merger.h"

namespace kvod::sharing {

// Owns the parts of the policy, and passes each event to the ring or viewer that it concerns.
class AccessPolicy::State {
 public:
  State(AccessLimits limits, Streams& streams, AccessEffects& effects);

  void open(Seconds now, ViewerId id, const Title& title, Standing standing,
            const Control& control);
  void control(Seconds now, ViewerId id, const Control& control);
  void correct(Seconds now, ViewerId id, Seconds position);
  void close(Seconds now, ViewerId id);

  void server_up(Seconds now, ServerId server);
  void server_down(Seconds now, ServerId server);
  void avoid(Seconds now, ServerId server, TitleId title);
  void on(Seconds now, ServerId server, const Granted& granted);
  void on(Seconds now, ServerId server, const Denied& denied);
  void on(Seconds now, ServerId server, const StreamNews& news);
  void on(Seconds now, ServerId server, const Load& load);
  void advance(Seconds now);
  Seconds deadline() const;

 private:
  friend class AccessPolicy;

  void tend(Ring& ring, Seconds now);
  bool supply(Ring& ring, Seconds now);
  void denied(Ring& ring, Seconds now);
  void go_without(Ring& ring, Priority denied, bool servers_full, Seconds now);
  void leave_server(Film& film, ServerId server, Seconds now);
  void count_merges(const Ring& ring, Seconds now);
  void shed(Seconds now);
  void forget(ViewerId id);

  AccessLimits limits_;
  Rings rings_;
  Feeds feeds_;
  BufferPrice price_;
  Plant plant_;
  Merger merger_;
  Controls controls_;
  absl::node_hash_map<ViewerId, Viewer> viewers_;
  absl::node_hash_map<TitleId, Film> films_;
  Lender lender_;
  std::vector<TitleId> deserted_;  // films to drop once their rings have closed
  Seconds shed_after_ = -kForever;
  std::uint64_t merges_ = 0;
  std::uint64_t merges_failed_ = 0;
  std::vector<Seconds> merge_times_;
};

}  // namespace kvod::sharing
