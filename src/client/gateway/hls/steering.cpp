#include "client/gateway/hls/steering.h"

namespace kvod::gateway::hls {
namespace {

using Button = settop::Press::Button;

constexpr Duration kRepairTime = std::chrono::seconds(2);
constexpr Seconds kFirstBurst = 4;  // of film, which follows a jump at once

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

void Steering::arrived(Time now, TitleId asset, BlockIndex block, Cache::Ref package) {
  held_[asset].try_emplace(block, Held{std::move(package), now});
  if (asset != asset_) return;
  received_.insert(block);
  const bool follows = follows_soon(block, timeline_.block_of(clock_));
  if (jumping_ && follows && !passed_over_at_) passed_over_at_ = now;
}

void Steering::presented(FrameIndex frame) {
  if (!jumping_) clock_ = frame;
}

// A jump that a pause has cut short takes effect too, but with no film.
void Steering::started_at(FrameIndex frame) {
  if (frame == clock_ && received_.contains(timeline_.block_of(frame))) jumping_ = false;
}

// The box has waited as long as a viewer may. If it has no later film either, this is an outage,
// and the block will be asked for again.
void Steering::passed_over(Time now, FrameIndex first, FrameIndex count) {
  presented(std::min(first + count, timeline_.extent.last()));
  const BlockIndex block = timeline_.block_of(first);
  const auto& held = held_[asset_];
  const auto next = held.upper_bound(block);
  const bool overtaken = next != held.end() && follows_soon(next->first, block);
  std::erase_if(given_up_, [now](const auto& each) { return now >= each.second; });
  if (overtaken || block == timeline_.blocks() - 1) given_up_[block] = now + kRepairTime;
}

Cache::Ref Steering::find(TitleId asset, BlockIndex block) const {
  if (const auto blocks = held_.find(asset); blocks != held_.end()) {
    const auto held = blocks->second.find(block);
    if (held != blocks->second.end()) return held->second.package;
  }
  return cache_.find(asset, block);
}

bool Steering::follows_soon(BlockIndex later, BlockIndex block) const {
  return later > block && timeline_.start_of(later - 1 - block) < kFirstBurst;
}

void Steering::jump(BlockIndex block) {
  block = std::min(block, timeline_.block_from(furthest_));
  went_back_ = block < timeline_.block_of(clock_);
  clock_ = timeline_.first_frame(block);
  gained_ = 0;
  jumping_ = true;
  paused_ = false;
  passed_over_at_.reset();
  deck_.press({Button::kJump, static_cast<double>(clock_)});
}

void Steering::switch_to(TitleId asset, BlockIndex block) {
  asset_ = asset;
  received_ = {};
  given_up_.clear();
  deck_.call(Deck::SwitchTo{asset});
  jump(block);
  went_back_ = true;  // the box may have left this asset only a moment ago, at a later place
}

void Steering::bring(Time now, BlockIndex block, Seconds reach) {
  // The cache has dropped it since the box had it, or the box has gone by without it. Or the jump
  // may be waiting its turn, which a second one, with no film on its way, will show.
  if (!find(asset_, block) && (received_.contains(block) || block < timeline_.block_of(clock_) ||
                               (went_back_ && is_passed_over(now, block)))) {
    set_paused(true);
    deck_.call(Deck::Signal::kDiscardFilm);
    received_ = {};
    jump(block);
  } else if (std::min(timeline_.start_of(block), furthest_) > clock() + reach ||
             is_stuck_before(block)) {
    jump(block);
  } else {
    set_paused(false);
  }
}

// A box that jumps to a lost block knows it for a gap only by the film that follows.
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
  return (lost != given_up_.end() && now < lost->second) ||
         (!went_back_ && is_passed_over(now, block));
}

bool Steering::is_passed_over(Time now, BlockIndex block) const {
  return jumping_ && block == timeline_.block_of(clock_) && passed_over_at_ &&
         now >= *passed_over_at_ + kRepairTime && !find(asset_, block);
}

// A box cannot start at a gap, so it would never play on to the block.
bool Steering::is_stuck_before(BlockIndex block) const {
  const BlockIndex target = timeline_.block_of(clock_);
  return jumping_ && passed_over_at_ && target < block && !received_.contains(target);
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
