#pragma once

#include <absl/container/btree_map.h>

#include "service/sharing/access/buffer_price.h"
#include "service/sharing/access/feeds.h"
#include "service/sharing/access/plant.h"

namespace kvod::sharing {

// Viewers who have no stream, and will soon have no film.
struct Hungry {
  std::size_t guests = 0;
  std::size_t hosts = 0;  // the node's own viewers, who have lent theirs
};

// Takes a viewer's wish from asked to granted. It reserves all that the wish needs while the old
// streams go on, then switches in one step. If something is short, the wish waits its turn; only a
// newcomer's is refused.
class Controls {
 public:
  Controls(Rings& rings, Plant& plant, Feeds& feeds, const BufferPrice& price,
           AccessEffects& effects)
      : rings_(rings), plant_(plant), feeds_(feeds), price_(price), effects_(effects) {}

  void wish(Viewer& viewer, const Control& control, Priority priority, Seconds now);
  // Gives up all that the viewer holds or waits for.
  void leave(Viewer& viewer, Seconds now);

  // Grants a wish that has a mark in this ring and all its feeds. Returns whether there was one.
  bool grant_one(Ring& ring, Seconds now);
  // No server will feed the ring now, so the wishes that have a mark in it must wait. Those that
  // outrank the request that was denied stay, to ask for themselves.
  void postpone(Ring& ring, Priority denied, bool servers_full, Seconds now);
  void scan_granted(Viewer& viewer, const Granted& granted, Seconds now);
  void scan_denied(Viewer& viewer, Seconds now);
  // Moves a scan's reservation off a server that is gone.
  void move_scan(Viewer& viewer, Seconds now);
  // Gives up the viewer's private stream, and wishes for another by the time its film runs out.
  void lend(Viewer& viewer, Seconds now);

  void advance(Seconds now);
  Seconds deadline() const { return queue_.empty() ? kForever : retry_at_; }

  // The viewers refused since the last call. They hold nothing.
  std::vector<ViewerId> take_refused() { return std::exchange(refused_, {}); }
  // Those who have asked again in vain since the last call.
  Hungry take_hungry() { return std::exchange(hungry_, {}); }
  std::size_t waiting() const { return queue_.size(); }
  std::uint64_t delayed() const { return delayed_; }

 private:
  bool is_closed_to(const Viewer& newcomer, Seconds now) const;
  void attempt(Viewer& viewer, Seconds now);
  void mark_play(Viewer& viewer, Seconds now);
  void withdraw(Viewer& viewer, Seconds now);
  void wait(Viewer& viewer, bool short_of_capacity, Seconds now);
  void dequeue(Viewer& viewer);
  void commit(Viewer& viewer, Seconds now);
  std::vector<Cursor*> claim_film_ahead(Viewer& viewer, const Cursor& start, Seconds now);
  void end_scan(Viewer& viewer);

  Rings& rings_;
  Plant& plant_;
  Feeds& feeds_;
  const BufferPrice& price_;
  AccessEffects& effects_;
  absl::btree_map<std::tuple<Priority, bool, Seconds, ViewerId>, Viewer*> queue_;
  int marked_ = 0;  // wishes to play that wait only for a server
  Seconds retry_at_ = 0;
  Seconds starved_at_ = -kForever;  // when an admitted viewer was last found to be kept waiting
  std::vector<ViewerId> refused_;
  Hungry hungry_;
  std::uint64_t delayed_ = 0;
};

// The wish that this mark stands for, if any.
const Wish* wish_of(const Cursor& cursor);
// The reservation that the viewer's next control could reuse.
FeedId own_feed(const Viewer& viewer);

}  // namespace kvod::sharing
