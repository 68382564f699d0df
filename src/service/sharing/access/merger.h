#pragma once

#include "service/sharing/access/feeds.h"
#include "service/sharing/access/merge_rule.h"
#include "service/sharing/access/rings.h"

namespace kvod::sharing {

// Carries out splits and merges. Each makes before it breaks: no cursor leaves a feed until the
// next one has been granted.
class Merger {
 public:
  Merger(Rings& rings, Feeds& feeds, const BufferPrice& price)
      : rings_(rings), feeds_(feeds), price_(price) {}

  // Joins the ring with those that its head has run into, and keeps one feed for them all.
  void fuse(Ring& ring, Seconds now);
  // Makes one split or merge. Failing that, lowers `next` to when one is due.
  bool improve(Ring& ring, Seconds now, Seconds& next);
  // Asks for a new stream for the cursors behind `cut`. False if no holder can be reached.
  bool ask(Ring& ring, Seconds cut, Priority priority, FeedId replaces, Seconds now);
  void granted(Ring& ring, const Granted& granted, Seconds now);
  // Gives up a merge. The viewer still has its own stream.
  void call_off(Cursor& claim, Seconds now, Seconds again_at);
  // Tells the ring's server what the ring needs now.
  void sync(Ring& ring, Seconds now);
  // Gives up film that nobody was promised, the largest holdings first.
  void shed(const std::vector<Ring*>& rings, Seconds amount, Seconds now);

 private:
  void split(Ring& ring, const Split& split, Seconds now);
  void merge(const Merge& merge, Seconds now);

  Rings& rings_;
  Feeds& feeds_;
  const BufferPrice& price_;
};

}  // namespace kvod::sharing
