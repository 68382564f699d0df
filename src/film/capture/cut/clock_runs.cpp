#include "film/capture/cut/clock_runs.h"

#include <map>

namespace kvod::capture {
namespace {

constexpr Seconds kMostJitter = 1;  // of arrival, and between the orders of sending and showing
constexpr std::size_t kMostRecent = 128;  // which last longer than that
constexpr Seconds kLongestPath = 60;

Seconds time_until(const Mark& mark, const Stamp& picture) {
  return seconds_of(ticks_between(picture.pts, mark.pts));
}

}  // namespace

Reception ClockRuns::receive(const FeedPacket& picture) {
  const Ticks pts = picture.coded->pts;
  const Date arrival = picture.arrival;
  const Date listening_since = picture.reception.listening_since;
  const Seconds listened = std::max(to_seconds(arrival - listening_since), 0.0);
  const Seconds wait = last_ ? to_seconds(arrival - last_->arrival) : listened;
  if (pts == AV_NOPTS_VALUE) {
    return {listening_since, run_, run_since_, std::clamp(most_delay_ + wait, 0.0, listened)};
  }
  const Seconds step = last_ ? seconds_of(ticks_between(last_->pts, pts)) : 0;
  const Seconds least_step = picture.is_key() ? 0 : -kMostJitter;
  const bool jumps =
      step < least_step || step > wait + kMostJitter || std::ranges::count(recent_, pts) > 0;
  if (jumps) {
    ++run_;
    run_since_ = arrival;
    recent_.clear();
  }
  // A picture can have been held up only for time that the feed's clock does not account for.
  most_delay_ = std::clamp(most_delay_ + wait - (jumps ? 0 : step), 0.0, listened);
  last_ = Stamp{pts, arrival};
  if (!picture.provisional) recent_.push_back(pts);
  if (recent_.size() > kMostRecent) recent_.pop_front();
  return {listening_since, run_, run_since_, most_delay_};
}

// By when the clock of that picture's run read the mark's time.
std::optional<ClockRuns::Fit> ClockRuns::fit_of(const Stamp& nearest, const Mark& mark) const {
  const Reception& reception = nearest.reception;
  if (nearest.pts == mark.pts && followed_ == std::pair(mark.offset, reception.run)) {
    return Fit::kFollowed;
  }
  const Seconds before = time_until(mark, nearest);
  const Date came = after(nearest.arrival, before);
  if (came < after(mark.earliest, -kMostSkew)) {
    // If this run went on until the mark's date, no jump can have brought its time round again.
    const bool went_on = reception.run == run_ && last_ && last_->arrival >= mark.earliest;
    if (!went_on || before > kMostJitter || before < -kLongestPath) return std::nullopt;
    return Fit::kByAShorterPath;
  }
  if (before < -kMostJitter || reception.listening_since > mark.latest ||
      came > after(mark.latest, reception.most_delay + kMostSkew)) {
    return std::nullopt;
  }
  const bool is_timely =
      came > after(mark.earliest, -kMostJitter) && came < after(mark.latest, kMostJitter);
  return is_timely ? Fit::kTimely : Fit::kPossible;
}

std::optional<Stamp> ClockRuns::find(const Mark& mark, std::span<const Stamp> pictures) {
  const auto distance = [&](const Stamp& one) {
    return std::pair(std::abs(time_until(mark, one)), std::chrono::abs(one.arrival - mark.latest));
  };
  std::map<std::int64_t, Stamp> nearest;  // to the mark, by the clock of each run
  for (const Stamp& picture : pictures) {
    Stamp& best = nearest.try_emplace(picture.reception.run, picture).first->second;
    if (distance(picture) < distance(best)) best = picture;
  }

  std::optional<std::tuple<Fit, std::pair<Seconds, Date::duration>, std::int64_t>> best;
  for (const auto& [run, picture] : nearest) {
    const std::optional<Fit> fit = fit_of(picture, mark);
    if (!fit) continue;
    const std::tuple rank(*fit, distance(picture), run);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  followed_ = {mark.offset, std::get<std::int64_t>(*best)};
  return nearest.at(followed_->second);
}

}  // namespace kvod::capture
