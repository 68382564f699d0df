#include "film/ingest/plan/clock.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace kvod::ingest {
namespace {

constexpr std::size_t kLongestStray = 64;  // frames; one stamp may time many frames of sound
constexpr Seconds kLongestStrayEnd = 0.5;
constexpr Seconds kRounding = 0.002;  // Matroska counts milliseconds
constexpr Seconds kJitter = 0.1;
constexpr Seconds kSoundJitter = 0.02;
constexpr Seconds kLongestDropout = 10;  // a longer gap in every track is a new clock
constexpr Seconds kOverhang = 0.5;       // of sound, which a cut between packets leaves

Seconds jump_before(const Stamps& stamps, std::size_t at) {
  return stamps[at].time - stamps[at - 1].end();
}

void fill_missing(Stamps& stamps) {
  auto first =
      std::ranges::find_if(stamps, [](const Stamp& each) { return !std::isnan(each.time); });
  if (first == stamps.end()) (first = stamps.begin())->time = 0;
  for (auto at = first; at != stamps.begin(); --at) at[-1].time = at->time - at[-1].duration;
  for (auto at = first + 1; at != stamps.end(); ++at) {
    if (std::isnan(at->time)) at->time = at[-1].end();
  }
}

// If the clock comes back soon after the jump at `first`, spreads the frames between evenly. A true
// gap never passes for this, as the clock must have run backward on the way.
int mend_excursion(Stamps& stamps, std::size_t first) {
  const Seconds jump = std::abs(jump_before(stamps, first));
  const Stamp& before = stamps[first - 1];
  if (jump < std::max(before.duration / 2, kRounding)) return 0;
  Seconds expected = before.duration;
  bool ran_backward = stamps[first].time <= before.time;
  for (std::size_t at = first + 1; at < std::min(stamps.size(), first + kLongestStray); ++at) {
    expected += stamps[at - 1].duration;
    ran_backward |= stamps[at].time <= stamps[at - 1].time;
    const Seconds elapsed = stamps[at].time - before.time;
    if (!ran_backward || elapsed <= 0 || std::abs(elapsed - expected) >= jump / 2) continue;
    for (std::size_t stray = first; stray < at; ++stray) {
      stamps[stray].time = stamps[stray - 1].time + stamps[stray - 1].duration * elapsed / expected;
    }
    return static_cast<int>(at - first);
  }
  return 0;
}

// One stamp may time a whole fragment of a file. If the clock leaves its line for any time and
// comes back, this moves the frames between into the room that is left for them. The demuxer may
// have dropped some more, which then seemed to be old.
int mend_long_excursion(Stamps& stamps, std::size_t first) {
  constexpr Seconds kLeastJump = 1;
  const Seconds jump = jump_before(stamps, first);
  if (std::abs(jump) < kLeastJump) return 0;
  std::size_t at = first + 1;
  while (at < stamps.size() && std::abs(jump_before(stamps, at)) < std::abs(jump) / 2) ++at;
  if (at == stamps.size()) return 0;
  const Seconds left_over = jump_before(stamps, at) + jump;
  if (left_over < -kJitter || left_over > std::max(jump / 2, kJitter)) return 0;
  for (Stamp& stamp : std::span(stamps).subspan(first, at - first)) stamp.time -= jump;
  return static_cast<int>(at - first);
}

// The first and last frames have a neighbour on one side only. A few that stand far apart from an
// otherwise even stream are moved up to it.
int mend_ends(Stamps& stamps) {
  const std::size_t reach = std::min(kLongestStray, stamps.size() / 4);
  const auto is_even = [&](std::size_t at) { return std::abs(jump_before(stamps, at)) < kJitter; };
  int mended = 0;
  const auto move = [&mended](std::span<Stamp> strays, Seconds by) {
    if (strays.back().time - strays.front().time > kLongestStrayEnd) return;
    for (Stamp& stamp : strays) stamp.time += by;
    mended += static_cast<int>(strays.size());
  };
  for (std::size_t count = 1; count < reach; ++count) {
    if (!is_even(count) && is_even(count + 1)) {
      move(std::span(stamps).first(count), jump_before(stamps, count));
    }
    if (const std::size_t at = stamps.size() - count; !is_even(at) && is_even(at - 1)) {
      move(std::span(stamps).last(count), -jump_before(stamps, at));
    }
  }
  return mended;
}

// Cuts streams wherever the clock jumps by more than `jitter`.
std::vector<std::span<Stamp>> even_runs(std::span<Stamps* const> streams, Seconds jitter) {
  std::vector<std::span<Stamp>> runs;
  for (Stamps* stamps : streams) {
    for (std::size_t first = 0, at = 1; at <= stamps->size(); ++at) {
      if (at < stamps->size() && std::abs(jump_before(*stamps, at)) < jitter) continue;
      runs.push_back(std::span(*stamps).subspan(first, at - first));
      first = at;
    }
  }
  return runs;
}

// The frames of streams that take turns, in the order that they are to be shown.
std::vector<Stamp*> in_turn(std::span<Stamps* const> streams) {
  std::vector<std::span<Stamp>> runs = even_runs(streams, kJitter);
  std::ranges::stable_sort(runs, {}, [](std::span<Stamp> run) { return run[0].position; });
  std::vector<Stamp*> frames;
  for (const std::span<Stamp> run : runs) {
    for (Stamp& stamp : run) frames.push_back(&stamp);
  }
  return frames;
}

// Whether sound plays on through most of a gap between two pictures.
bool is_bridged(const Stamp& before, const Stamp& after, std::span<Stamps* const> sound) {
  return std::ranges::any_of(sound, [&](const Stamps* stamps) {
    const auto at = [stamps](const Stamp& picture) {
      return std::ranges::lower_bound(*stamps, picture.position, {}, &Stamp::position);
    };
    return at(before) < at(after) &&
           total_duration({at(before), at(after)}) > (after.time - before.end()) / 2;
  });
}

// The picture, cut wherever its clock starts again.
class Reels {
 public:
  struct Placing {
    std::size_t reel = 0;
    Seconds shift = 0;  // onto the reel's clock
  };

  Reels(std::vector<Stamp*> pictures, std::span<Stamps* const> sound, bool broadcast)
      : pictures_(std::move(pictures)), broadcast_(broadcast) {
    for (std::size_t at = 0; at < pictures_.size(); ++at) {
      const Stamp& picture = *pictures_[at];
      if (at == 0 || starts_again(*pictures_[at - 1], picture, sound)) reels_.push_back({at});
      reels_.back().last = at;
      reels_.back().sound_end = picture.end();
    }
  }

  std::size_t size() const { return reels_.size(); }

  // Sound lies near its picture in the file, though perhaps just across a join. It belongs to
  // whichever of those reels has the nearest time.
  Placing place(const Stamp& sound) const {
    const auto after = std::ranges::upper_bound(pictures_, sound.position, {}, &Stamp::position);
    const std::size_t beside = std::max<std::ptrdiff_t>(after - pictures_.begin(), 1) - 1;
    const std::size_t home =
        std::ranges::lower_bound(reels_, beside, {}, &Reel::last) - reels_.begin();
    Placing best;
    Seconds least = INFINITY;
    for (std::size_t reel = std::max<std::size_t>(home, 1) - 1; reel < std::min(home + 2, size());
         ++reel) {
      const std::size_t nearest = std::clamp(beside, reels_[reel].first, reels_[reel].last);
      const Stamp& picture = *pictures_[nearest];
      const double pictures_away =
          std::abs(static_cast<double>(nearest) - static_cast<double>(beside));
      const Seconds distance =
          std::abs(picture.time - sound.time) + pictures_away * picture.duration;
      if (distance < least) {
        least = distance;
        best.reel = reel;
      }
    }
    // Sound that is sent amid pictures of quite another time has a clock of its own.
    const bool amid_pictures = after != pictures_.begin() && after != pictures_.end() &&
                               (*after)->time - after[-1]->end() < kJitter;
    if (broadcast_ && amid_pictures && least > kLongestDropout) {
      return {home, pictures_[beside]->time - sound.time};
    }
    return best;
  }

  // A reel lasts until its sound ends, if that is sent before the next reel begins.
  void extend(const Placing& placing, const Stamp& sound) {
    if (placing.reel + 1 == size()) return;
    if (sound.position > pictures_[reels_[placing.reel + 1].first]->position) return;
    Seconds& end = reels_[placing.reel].sound_end;
    end = std::max(end, sound.end() + placing.shift);
  }

  // Returns what it added to the times in each reel.
  std::vector<Seconds> join() {
    std::vector<Seconds> offsets;
    Seconds start = 0;
    for (const Reel& reel : reels_) {
      const Seconds offset = offsets.emplace_back(start - pictures_[reel.first]->time);
      const Seconds end = pictures_[reel.last]->end();
      start = offset + (reel.sound_end > end + kOverhang ? reel.sound_end : end);
      for (std::size_t at = reel.first; at <= reel.last; ++at) pictures_[at]->time += offset;
    }
    return offsets;
  }

 private:
  struct Reel {
    std::size_t first = 0;
    std::size_t last = 0;
    Seconds sound_end = 0;
  };

  bool starts_again(const Stamp& before, const Stamp& after, std::span<Stamps* const> sound) const {
    return after.time < before.time - kJitter ||
           (broadcast_ && !after.after_loss && after.time - before.end() > kLongestDropout &&
            !is_bridged(before, after, sound));
  }

  std::vector<Stamp*> pictures_;
  bool broadcast_;
  std::vector<Reel> reels_;
};

}  // namespace

int mend_strays(Stamps& stamps, bool broadcast) {
  if (stamps.empty()) return 0;
  fill_missing(stamps);
  int mended = 0;
  for (std::size_t at = 1; at < stamps.size(); ++at) mended += mend_excursion(stamps, at);
  if (broadcast) return mended + mend_ends(stamps);
  for (std::size_t at = 1; at < stamps.size(); ++at) mended += mend_long_excursion(stamps, at);
  return mended;
}

int mend_far_ends(Stamps& stamps, std::span<Stamps* const> all) {
  constexpr Seconds kLeastVoid = 60;
  if (all.size() == 1) return 0;
  Seconds start = INFINITY;
  Seconds end = -INFINITY;
  for (const Stamps* other : all) {
    if (other == &stamps) continue;
    start = std::min(start, other->front().time);
    for (const Stamp& stamp : *other) end = std::max(end, stamp.end());
  }
  const auto move_if_far = [&](std::span<Stamp> run, Seconds place) {
    if (run[0].time - std::max(end, place) < std::max(kLeastVoid, end - start)) return 0;
    const Seconds jump = run[0].time - place;
    for (Stamp& stamp : run) stamp.time -= jump;
    return static_cast<int>(run.size());
  };
  const bool is_picture = &stamps == all[0];
  const std::array<Stamps*, 1> alone{&stamps};
  const std::vector<std::span<Stamp>> runs = even_runs(alone, kLeastVoid);
  // The other streams go by the picture, so it cannot be astray as a whole.
  if (runs.size() == 1) return is_picture ? 0 : move_if_far(runs[0], start);
  const int moved = runs[1][0].time < runs[0][0].time ? move_if_far(runs[0], start) : 0;
  // A slide may be shown for any time, so a picture must have been moving.
  const std::span<Stamp> before = runs[runs.size() - 2];
  const bool was_moving =
      before.size() > 1 && before.back().end() - before.end()[-2].end() < kJitter;
  return moved + (is_picture && !was_moving ? 0 : move_if_far(runs.back(), before.back().end()));
}

double drift_of(const Stamps& sound) {
  constexpr std::size_t kStretches = 15;
  const std::size_t step = (sound.size() - 1) / kStretches;
  if (step == 0) return 0;
  std::array<double, kStretches> drifts{};
  for (std::size_t first = 0; double& drift : drifts) {
    const Seconds samples = total_duration(std::span(sound).subspan(first, step));
    drift = (sound[first + step].time - sound[first].time) / samples - 1;
    first += step;
  }
  std::ranges::sort(drifts);
  return drifts[kStretches / 2];
}

// A multiplexer lets no stream run for much over a second while another waits.
bool are_concurrent(const Stamps& a, const Stamps& b) {
  constexpr Seconds kLongestTurn = 1.5;
  const bool a_is_shorter = total_duration(a) < total_duration(b);
  const Stamps& shorter = a_is_shorter ? a : b;
  const Stamps& longer = a_is_shorter ? b : a;
  std::vector<Seconds> turns;
  for (auto other = longer.begin(); const Stamp& stamp : shorter) {
    const auto next =
        std::ranges::lower_bound(other, longer.end(), stamp.position, {}, &Stamp::position);
    if (turns.empty() || next != other) turns.push_back(0);
    other = next;
    turns.back() += stamp.duration;
  }
  Seconds interleaved = 0;
  for (const Seconds turn : turns) interleaved += turn < kLongestTurn ? turn : 0;
  const bool within = shorter.front().position > longer.front().position &&
                      shorter.back().position < longer.back().position;
  return (turns.size() > 1 || within) && interleaved > total_duration(shorter) / 2;
}

int join_reels(std::span<Stamps* const> picture, std::span<Stamps* const> sound,
               std::span<Stamp* const> cues, bool broadcast) {
  Reels reels(in_turn(picture), sound, broadcast);
  std::vector<std::pair<std::span<Stamp>, Reels::Placing>> runs;
  for (const std::span<Stamp> run : even_runs(sound, kSoundJitter)) {
    const Reels::Placing placing = reels.place(run[0]);
    for (const Stamp& stamp : run) reels.extend(placing, stamp);
    runs.emplace_back(run, placing);
  }
  for (Stamp* cue : cues) runs.emplace_back(std::span(cue, 1), reels.place(*cue));
  const std::vector<Seconds> offsets = reels.join();
  for (const auto& [run, placing] : runs) {
    for (Stamp& stamp : run) stamp.time += placing.shift + offsets[placing.reel];
  }
  return static_cast<int>(reels.size()) - 1;
}

}  // namespace kvod::ingest
