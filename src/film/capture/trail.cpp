#include "film/capture/trail.h"

#include "film/capture/cut/format.h"

namespace kvod::capture {
namespace {

// From the title's start, for a recorder that has had no picture by which to measure its path.
// It is for the live edition's sake alone, since a later picture makes the recorder go back.
constexpr Seconds kAwaitAFirstPicture = 10;
constexpr BlockIndex kWorthSkipping = 20;

// Whether the first has no picture, or its last is one of the second's.
bool ends_within(const Cursor& one, const Cursor& other) {
  return one.pictures().empty() ||
         std::ranges::count(other.pictures(), *one.pictures().rbegin()) > 0;
}

// Whether the two have different stretches of the feed, so that neither can stand for the other.
bool lies_elsewhere(const Cursor& one, const Cursor& other) {
  return !other.pictures().empty() && one.offset() != other.offset() &&
         std::ranges::find_first_of(one.pictures(), other.pictures()) == one.pictures().end();
}

}  // namespace

Trail::Trail(std::uint32_t recorder, const Order& order, Cutter& cutter)
    : recorder_(recorder),
      timeline_(timeline_of(order)),
      cutter_(cutter),
      live_(first_cursor(order)),
      fullest_(live_) {}

void Trail::tell(Account& account) const {
  account.passed =
      unproven_.empty() ? unmended_until_ : std::min(unmended_until_, unproven_.front().block);
  account.gaps_until = std::max(live_.gaps_until(), skips_until_);
  account.missing_so_far = static_cast<FrameIndex>(live_.missing_so_far());
}

bool Trail::plan(const Order& order, Post post, Date now) {
  post_ = post;
  review_what_it_has_passed(now);
  if (block_ >= timeline_of(order).blocks()) {
    unmended_until_ = block_;
    return false;
  }
  layout_ = cutter_.plan(order, block_, fullest_);
  if (cutter_.awaits_feed(order, block_, layout_, now)) return false;
  ready_at_ = ready_at_.value_or(since_the_end(now));
  if (!layout_.ran_dry) {
    drought_.reset();
  } else if (!drought_ || drought_->last_picture != cutter_.last_picture()) {
    drought_ = Drought{cutter_.last_picture(), now};
  }
  bid_.set_recorder(recorder_);
  bid_.set_pictures(timeline_.frames_per_block - layout_.cursor.missing());
  bid_.set_whole(heard_of(layout_.cursor) == Heard::kAll);
  bid_.set_joined_late(post.joined_late && !bid_.whole());
  const bool is_spent = !post.is_listening && !cutter_.next_picture();
  bid_.set_blank_until(is_spent ? timeline_of(order).blocks() : layout_.blank_until);
  return true;
}

void Trail::review_what_it_has_passed(Date now) {
  if (!unproven_.empty() && cutter_.delay() > 0) {
    const Place& first = unproven_.front();
    block_ = first.block;
    live_ = first.live;
    fullest_ = first.fullest;
    unmended_until_ = std::min(unmended_until_, block_);
    follows_a_mend_ = false;
    ready_at_.reset();
    cut_.reset();
  }
  if (cutter_.knows_its_path() || !post_.is_listening) unproven_.clear();
  const Seconds surely_heard = timeline_.on_air(now) - PathMeter::kLongest;
  while (!unproven_.empty() && timeline_.start_of(unproven_.front().block + 1) < surely_heard) {
    unproven_.pop_front();
  }
}

Seconds Trail::since_the_end(Date now) const {
  return timeline_.on_air(now) - timeline_.start_of(block_ + 1) - cutter_.delay();
}

std::optional<recording::Bid> Trail::bid() const {
  return deference_.may_bid() ? std::optional(bid_) : std::nullopt;
}

Trail::Step Trail::judge(const recording::Sighting& seen, Date now) {
  is_behind_ = false;
  const bool holds_back = deference_.holds_back(block_, bid_, seen.outcome, now);
  // A later block proves that this one was chosen, even if its copies have been lost since.
  if (seen.cursor || seen.chosen_until > block_ + (cut_ ? 1 : 2)) {
    return judge_what_is_stored(seen.versions, now);
  }
  // Each writer more makes every block slower to choose.
  const bool adds_nothing = layout_.cursor.blank() && !post_.is_named;
  return holds_back || adds_nothing || until_its_turn(now) > 0 ? Step::kWait : Step::kPropose;
}

Seconds Trail::until_its_turn(Date now) const {
  const Turn turn{live_.writer() == recorder_, heard_of(live_), heard_of(layout_.cursor)};
  return turn.comes_at(ready_at_.value()) - since_the_end(now);
}

Trail::Step Trail::judge_what_is_stored(const recording::Versions& stored, Date now) {
  const std::optional<Cursor>& fullest = stored.is_mended() ? stored.mend : stored.live;
  const bool is_dry = drought_ && post_.is_listening;
  if (is_dry && !drought_->last_picture && timeline_.on_air(now) < kAwaitAFirstPicture) {
    return Step::kWait;
  }
  // A jump of the clock in a dropout may leave the live edition ahead, with too few frames for the
  // pictures that its writer missed. The mends then go on over whole blocks, until the two meet.
  if (fullest && !stored.is_mended() && !ends_within(*fullest, layout_.cursor)) {
    using enum Cutter::Standing;
    const Cutter::Standing standing = cutter_.compare(layout_.cursor, *fullest, fullest_);
    is_behind_ = standing == kBehind;
    if (is_behind_) return Step::kMend;
    const bool may_hear_more = post_.is_listening && since_the_end(now) < PathMeter::kLongest;
    if (standing == kMayBeBehind && follows_a_mend_ && may_hear_more) return Step::kWait;
  }
  if (fullest && !fullest->flawed()) return Step::kPass;
  // A recorder that has been held up still has the feed in its socket, though the date has passed.
  if (is_dry && now < after(drought_->since, Turn::kPatience)) return Step::kWait;
  const Cursor& own = layout_.cursor;
  const bool adds =
      fullest ? has_more(own, *fullest) && !lies_elsewhere(own, *fullest) : !own.blank();
  return adds ? Step::kMend : Step::kPass;
}

recording::OldLogs Trail::old_logs(Date now) const {
  return deference_.judge_old_logs(post_.joined_late, now);
}

const Cutter::Block& Trail::cut(const Order& order) {
  if (!cut_ || has_more(layout_.cursor, cut_->planned)) {
    cut_ = Cut{layout_.cursor, cutter_.cut(order, block_, layout_)};
    Cursor& cursor = cut_->block.cursor;
    cursor.set_writer(recorder_);
    cursor.set_missing_so_far(live_.missing_so_far() + cursor.missing());
    cursor.set_gaps_until(cursor.missing() > 0 || layout_.may_skip ? block_ + 1
                                                                   : live_.gaps_until());
  }
  cut_->block.cursor.set_is_behind(is_behind_);
  return cut_->block;
}

// The voters may have chosen an earlier try of its own, which had less.
bool Trail::is_its_own(const Cursor& chosen) const {
  return chosen.writer() == recorder_ && !has_more(layout_.cursor, chosen);
}

void Trail::pass(const recording::Sighting& seen, Date now) {
  const auto& [live, mend] = seen.versions;
  const Cursor& own = layout_.cursor;
  follows_a_mend_ = seen.versions.is_mended();
  if (!follows_a_mend_) {
    unmended_until_ = block_ + 1;
  } else if (mend->is_behind()) {
    skips_until_ = unmended_until_ + 1;
  }
  if (!cutter_.knows_its_path() && (!live || live->flawed())) {
    unproven_.push_back({block_, live_, fullest_});
  }
  live_ = live.value_or(live_);
  fullest_ = seen.versions.is_mended() ? mend.value() : live.value_or(own);
  // The writer of a slate knows nothing of the mends before it.
  if (fullest_.blank() && own.blank() && !has_skipped_) fullest_ = own;
  const BlockIndex next = next_worth_a_look(seen.chosen_until, now);
  has_skipped_ = next > block_ + 1 || (has_skipped_ && !live);
  block_ = next;
  ready_at_.reset();
  cut_.reset();
}

// A block is proposed only once the one before it is stored. So the last but one that any server
// has is chosen, and a recorder that has nothing for a long stretch can take its cursor from there.
BlockIndex Trail::next_worth_a_look(BlockIndex chosen_until, Date now) {
  const std::optional<Stamp> picture = cutter_.next_picture();
  const Seconds earliest = timeline_.on_air(picture ? picture->arrival : now) - PathMeter::kLongest;
  const BlockIndex landing =
      std::min(chosen_until - 2, timeline_.block_of(timeline_.frame_at(std::max(earliest, 0.0))));
  return landing > block_ + kWorthSkipping ? landing : block_ + 1;
}

}  // namespace kvod::capture
