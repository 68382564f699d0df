#pragma once

#include <absl/container/btree_map.h>

#include "base/core/blocks.h"
#include "client/gateway/deck.h"
#include "client/gateway/hls/cache.h"

namespace kvod::gateway::hls {

// Makes an open box bring the blocks that a player asks for. As long as the player asks for them in
// order the box simply plays, and so shares streams like any other.
class Steering {
 public:
  // Keeps the references.
  Steering(const Title& title, FrameIndex frame, Deck& deck, Cache& cache);

  // From the box.
  void arrived(TitleId asset, BlockIndex block, Cache::Ref package);
  void presented(FrameIndex frame);
  void started_at(FrameIndex frame);
  void passed_over(Time now, FrameIndex first, FrameIndex count);
  void failed_to_start(Time now, FrameIndex frame);

  Seconds clock() const { return timeline_.time_of(clock_); }
  TitleId asset() const { return asset_; }  // that the box brings
  Cache::Ref find(TitleId asset, BlockIndex block) const;

  void jump(BlockIndex block);
  void switch_to(TitleId asset, BlockIndex block);
  // Beyond its live edge a box would start elsewhere than it was told. It plays on to there.
  void jump_no_further_than(Seconds position) { furthest_ = position; }
  // Sees to it that the block comes within `reach` seconds of play.
  void bring(BlockIndex block, Seconds reach);
  // Jumps to the block if that is the next to come, so that it comes at once. After each other jump
  // it gains only a player's usual buffer that way.
  void hurry(BlockIndex block);
  // Whether the box has just tried for the block in vain, and not because of an outage.
  bool is_gap(Time now, BlockIndex block) const;
  // With nothing to bring: plays on unless the box is far past what the player has asked for.
  void idle(Seconds asked_until);
  void rest() { set_paused(true); }
  void release_before(BlockIndex block);

 private:
  void move_to(BlockIndex block);
  void scout_beyond(BlockIndex block);
  std::optional<BlockIndex> film_soon_after(BlockIndex block);
  void give_up(Time now, BlockIndex first, BlockIndex end);
  bool is_stuck_before(BlockIndex block) const;
  void set_paused(bool paused);

  TitleId asset_;
  const Timeline& timeline_;
  Deck& deck_;
  Cache& cache_;

  FrameIndex clock_;  // where the box is, or is about to be
  Seconds furthest_ = std::numeric_limits<Seconds>::infinity();
  Seconds gained_ = 0;  // by hurrying, since the last other jump
  bool jumping_ = false;
  bool paused_ = false;
  std::optional<BlockIndex> stuck_at_;   // where the last start failed
  std::optional<BlockIndex> dry_from_;   // where film first failed to come, with no play since
  std::map<BlockIndex, Time> given_up_;  // and when it is worth asking again
  BlockSet received_;                    // the box may believe that it still has these
  // A recording is stored in order, so a block that has come shows that all before it are due.
  BlockIndex latest_ = 0;
  BlockIndex latest_at_start_ = 0;        // when the box last began to try
  std::optional<BlockIndex> scouts_for_;  // the box has gone to see if there is film beyond it
  // By asset, until the player has taken them.
  std::map<TitleId, absl::btree_map<BlockIndex, Cache::Ref>> held_;
};

}  // namespace kvod::gateway::hls
