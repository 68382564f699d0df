#include "client/gateway/hls/steering.h"

namespace kvod::gateway::hls {
namespace {

using Button = settop::Press::Button;

constexpr Duration kRepairTime = std::chrono::seconds(2);
constexpr Seconds kFirstBurst = 4;  // of film, which follows a jump at once
// A box that fails to start has asked for this much. It is more than the wait, so slates keep pace.
constexpr Seconds kTriedAtAStart = 2.5;
// Slates move the viewer's place, so a longer run of them is taken for an outage.
constexpr Seconds kLongestGap = 30;

// Each pause costs a split and a merge, so a player that fetches in fits is allowed for.
constexpr Seconds kPauseAhead = 10;
constexpr Seconds kPlayAhead = 5;
constexpr Seconds kMostHeld = 60;

// Shaka Player holds 10 s. Each jump costs the cluster a start, and gains about 2 s.
constexpr Seconds kMostGained = 16;
constexpr Seconds kLeastGain = 1;

}  // namespace

Steering::Steering(const Title& title, FrameIndex frame, Deck& deck, Cache& cache)
    : asset_(title.id), timeline_(title.timeline), deck_(deck), cache_(cache), clock_(frame) {}

void Steering::arrived(TitleId asset, BlockIndex block, Cache::Ref package) {
  held_[asset][block] = std::move(package);
  if (asset == asset_) received_.insert(block);
  latest_ = std::max(latest_, block);
  if (scouts_for_ <= block) scouts_for_.reset();
}

void Steering::presented(FrameIndex frame) {
  if (jumping_) return;
  clock_ = frame;
  dry_from_.reset();
}

// A jump that a pause has cut short takes effect too, but with no film.
void Steering::started_at(FrameIndex frame) {
  if (frame == clock_ && received_.contains(timeline_.block_of(frame))) jumping_ = false;
}

// The box has waited as long as a viewer may. If it has no later film either, this may be an
// outage, and the block will be asked for again.
void Steering::passed_over(Time now, FrameIndex first, FrameIndex count) {
  const BlockIndex block = timeline_.block_of(first);
  if (!jumping_) {
    clock_ = std::min(first + count, timeline_.extent.last());
    dry_from_ = dry_from_.value_or(block);
  }
  if (film_soon_after(block) || block == timeline_.blocks() - 1) give_up(now, block, block + 1);
}

// A node grants no start while it has no server for it, or no room. So this is no outage, unless
// one began just then, which a second failure rules out. But it grants one at a recording's block
// that has yet to be stored, so only later film shows such a block to be lost.
void Steering::failed_to_start(Time now, FrameIndex frame) {
  BlockIndex block = timeline_.block_of(frame);
  if (std::exchange(scouts_for_, std::nullopt) || block != timeline_.block_of(clock_)) return;
  stuck_at_ = block;
  const BlockIndex was_due_until = std::exchange(latest_at_start_, latest_);
  while (received_.contains(block)) ++block;
  if (const auto next = film_soon_after(block)) {
    give_up(now, block, *next);
  } else if (!dry_from_) {
    dry_from_ = block;
  } else if (timeline_.extent.live_since && block > was_due_until) {
    if (block > latest_) scout_beyond(block);
  } else if (timeline_.start_of(block) < timeline_.start_of(*dry_from_) + kLongestGap) {
    give_up(now, block, block + timeline_.block_from(kTriedAtAStart));
  }
}

void Steering::scout_beyond(BlockIndex block) {
  const BlockIndex far = timeline_.block_from(std::min(
      {timeline_.start_of(block) + kLongestGap, furthest_, timeline_.length() - kTriedAtAStart}));
  if (far <= block) return;
  move_to(far);
  scouts_for_ = block;
}

void Steering::give_up(Time now, BlockIndex first, BlockIndex end) {
  std::erase_if(given_up_, [now](const auto& each) { return now >= each.second; });
  for (; first < end; ++first) given_up_[first] = now + kRepairTime;
}

Cache::Ref Steering::find(TitleId asset, BlockIndex block) const {
  if (const auto blocks = held_.find(asset); blocks != held_.end()) {
    const auto held = blocks->second.find(block);
    if (held != blocks->second.end()) return held->second;
  }
  return cache_.find(asset, block);
}

std::optional<BlockIndex> Steering::film_soon_after(BlockIndex block) {
  const auto& held = held_[asset_];
  const auto next = held.upper_bound(block);
  if (next == held.end() || timeline_.start_of(next->first - 1 - block) >= kFirstBurst) return {};
  return next->first;
}

void Steering::jump(BlockIndex block) {
  dry_from_.reset();
  move_to(block);
}

void Steering::move_to(BlockIndex block) {
  block = std::min(block, timeline_.block_from(furthest_));
  clock_ = timeline_.first_frame(block);
  gained_ = 0;
  jumping_ = true;
  paused_ = false;
  stuck_at_.reset();
  scouts_for_.reset();
  latest_at_start_ = latest_;
  deck_.press({Button::kJump, static_cast<double>(clock_)});
}

void Steering::switch_to(TitleId asset, BlockIndex block) {
  asset_ = asset;
  received_ = {};
  given_up_.clear();
  deck_.call(Deck::SwitchTo{asset});
  jump(block);
}

void Steering::bring(BlockIndex block, Seconds reach) {
  if (scouts_for_) return;
  // The cache has dropped it since the box had it, or the box has gone by without it.
  if (!find(asset_, block) && (received_.contains(block) || block < timeline_.block_of(clock_))) {
    set_paused(true);
    deck_.call(Deck::Signal::kDiscardFilm);
    received_ = {};
    move_to(block);
  } else if (std::min(timeline_.start_of(block), furthest_) > clock() + reach ||
             is_stuck_before(block)) {
    move_to(block);
  } else {
    set_paused(false);
  }
}

// A box that jumps to a lost block is slow to give it up, unless film follows.
void Steering::hurry(BlockIndex block) {
  const Seconds gain = timeline_.start_of(block) - clock();
  const Seconds in_all = gained_ + gain;
  const bool is_next = received_.contains(block - 1);
  const bool is_near_end = timeline_.start_of(block) + kFirstBurst > timeline_.length();
  if (jumping_ || !is_next || is_near_end || gain < kLeastGain || in_all > kMostGained) return;
  jump(block);
  gained_ = in_all;
}

bool Steering::is_gap(Time now, BlockIndex block) const {
  const auto lost = given_up_.find(block);
  return lost != given_up_.end() && now < lost->second;
}

// A box cannot start at a gap, so it would never play on to the block.
bool Steering::is_stuck_before(BlockIndex block) const {
  return stuck_at_ == timeline_.block_of(clock_) && *stuck_at_ < block;
}

void Steering::idle(Seconds asked_until) {
  if (!jumping_) set_paused(clock() > asked_until + (paused_ ? kPlayAhead : kPauseAhead));
}

void Steering::release_before(BlockIndex block) {
  for (auto& [asset, held] : held_) {
    held.erase(held.begin(), held.lower_bound(block));
    held.erase(held.upper_bound(block + timeline_.block_from(kMostHeld)), held.end());
  }
}

void Steering::set_paused(bool paused) {
  if (std::exchange(paused_, paused) != paused) {
    deck_.press({paused ? Button::kPause : Button::kPlay});
  }
}

}  // namespace kvod::gateway::hls
