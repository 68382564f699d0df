#pragma once

#include "film/capture/accounts.h"
#include "film/capture/cut/cutter.h"
#include "film/capture/turn.h"
#include "film/recording/look.h"

namespace kvod::capture {

// One recorder's way through a recording. It goes past a block only once the servers have as much
// of that block as it has itself, in the live edition or as a mend. It takes its time from outside,
// and does no I/O. See journal/a-gap-is-mended.md.
//
// Its owner calls `plan` until that is true, has the voters look at the block with `bid`, and does
// as `judge` says.
class Trail {
 public:
  // What the recorder can do for the present block.
  struct Post {
    bool is_named = true;  // by the order
    bool is_listening = true;
    bool joined_late = false;  // as in a bid
  };
  enum class Step : std::uint8_t { kWait, kPropose, kMend, kPass };

  // Keeps the cutter. Here and below, the order has its format.
  Trail(std::uint32_t recorder, const Order& order, Cutter& cutter);

  BlockIndex block() const { return block_; }
  const Cursor& live() const { return live_; }  // of the live edition's block before
  void tell(Account& account) const;

  // False while more of the block is worth waiting for, and at the title's end. It may go back to
  // an earlier block, also from there.
  bool plan(const Order& order, Post post, Date now);
  Seconds since_the_end(Date now) const;  // of the block, by this recorder's path

  // The rest are of the latest plan.
  const Layout& layout() const { return layout_; }
  std::optional<recording::Bid> bid() const;
  Step judge(const recording::Sighting& seen, Date now);
  Seconds until_its_turn(Date now) const;
  recording::OldLogs old_logs(Date now) const;
  // To propose, or as a mend. It is cut anew only if more of the block has come.
  const Cutter::Block& cut(const Order& order);
  bool is_its_own(const Cursor& chosen) const;
  // `seen` has whatever this recorder has just stored.
  void pass(const recording::Sighting& seen, Date now);

 private:
  // The cutter has had too few pictures for a block, and no new one, since that date.
  struct Drought {
    std::optional<Date> last_picture;
    Date since;
  };
  struct Cut {
    Cursor planned;
    Cutter::Block block;
  };

  // Where it stood before a block.
  struct Place {
    BlockIndex block = 0;
    Cursor live;
    Cursor fullest;
  };

  void review_what_it_has_passed(Date now);
  Step judge_what_is_stored(const recording::Versions& stored, Date now);
  BlockIndex next_worth_a_look(BlockIndex chosen_until, Date now);

  const std::uint32_t recorder_;
  const Timeline timeline_;  // its end may be out of date
  Cutter& cutter_;
  Deference deference_;
  BlockIndex block_ = 0;
  Cursor live_;
  Cursor fullest_;            // of the versions of the block before
  bool has_skipped_ = false;  // so both cursors are of a much earlier block
  // The flawed blocks that it has passed with its path unknown, whose pictures may be on their way.
  std::deque<Place> unproven_;
  // The end of the last block that it has passed with no mend, or the title's. A run of mends that
  // is behind the live edition is of use only if it is finished.
  BlockIndex unmended_until_ = 0;
  BlockIndex skips_until_ = 0;  // such a run shows a gap that the live edition has no slate for
  bool follows_a_mend_ = false;
  std::optional<Drought> drought_;
  Post post_;  // like the rest, for the present block
  Layout layout_;
  recording::Bid bid_;
  bool is_behind_ = false;  // as in a mend's cursor
  std::optional<Seconds> ready_at_;
  std::optional<Cut> cut_;
};

}  // namespace kvod::capture
