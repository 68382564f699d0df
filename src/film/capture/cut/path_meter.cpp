#include "film/capture/cut/path_meter.h"

extern "C" {
#include <libavutil/avutil.h>
}

namespace kvod::capture {
namespace {

constexpr Seconds kLeastWorthAShift = 1;
// Two for each block, so about a minute's. A recorder that was held up has late ones for less.
constexpr std::size_t kMostSamples = 240;
constexpr std::size_t kMostHeard = 100'000;  // which is more than a backlog holds of most feeds

}  // namespace

void PathMeter::note_heard(std::uint64_t picture, const Stamp& stamp) {
  heard_.push_back({picture, stamp.arrival, stamp.reception.listening_since});
  if (stamp.pts != AV_NOPTS_VALUE) latest_heard_ = stamp;
  compare_clocks();
  if (heard_.size() > kMostHeard) heard_.pop_front();
  const auto found = std::ranges::find(recorded_, picture, &Dated::picture);
  if (found == recorded_.end()) return;
  add_sample(heard_.back(), found->date);
  recorded_.erase(found);
}

void PathMeter::note_recorded(const Timeline& timeline, const Cursor& cursor) {
  const auto& pictures = cursor.pictures();
  if (pictures.empty() || std::exchange(last_recorded_, pictures[0]) == pictures[0]) return;
  const Mark mark = latest_recorded_.emplace(mark_of(timeline, cursor));
  compare_clocks();
  while (!heard_.empty() && heard_.front().date < after(mark.earliest, -kLongest)) {
    heard_.pop_front();
  }
  const auto too_late = std::ranges::find_if(
      heard_, [&](const Dated& one) { return one.date > after(mark.aired, kLongest); });
  // The first lets a recorder find its delay from the very first picture of a programme.
  const Date first_aired = after(mark.aired, -timeline.time_of(pictures.size() - 1));
  for (const Dated& one :
       {Dated{pictures[0], first_aired}, Dated{*pictures.rbegin(), mark.aired}}) {
    const auto found = std::ranges::find(heard_.begin(), too_late, one.picture, &Dated::picture);
    if (found != too_late) {
      add_sample(*found, one.date);
    } else {
      recorded_.push_back(one);
      if (recorded_.size() > kMostSamples) recorded_.pop_front();
    }
  }
}

Seconds PathMeter::delay() const {
  const Seconds least = samples_.empty() ? by_the_clock_.value_or(0) : std::ranges::min(samples_);
  return least > kLeastWorthAShift ? least : 0;
}

bool PathMeter::has_heard_since(std::uint64_t picture, Date date) const {
  for (const Dated& one : heard_) {
    if (one.date > after(date, kLongest)) break;
    if (one.picture == picture && one.date >= date) return true;
  }
  return false;
}

// A recorder that has been listening, and hears pictures from before the title's latest, is on a
// longer path. It would otherwise take them for a jump of the clock, and put them in the title.
void PathMeter::compare_clocks() {
  if (!samples_.empty() || !latest_heard_ || !latest_recorded_) return;
  const Date aired = latest_recorded_->aired;
  const Seconds to_come = seconds_of(ticks_between(latest_heard_->pts, latest_recorded_->pts));
  const Seconds delay = to_seconds(latest_heard_->arrival - aired) + to_come;
  if (to_come > 0 && delay > kLeastWorthAShift && delay <= kLongest &&
      latest_heard_->reception.listening_since < after(aired, -kLeastWorthAShift)) {
    by_the_clock_ = delay;
  }
}

// One that was not listening the first time would take a film that is sent again for a late one.
void PathMeter::add_sample(const Dated& heard, Date aired) {
  const Seconds delay = to_seconds(heard.date - aired);
  if (delay > kLongest || heard.listening_since > after(aired, kLeastWorthAShift)) return;
  samples_.push_back(delay);
  if (samples_.size() > kMostSamples) samples_.pop_front();
}

}  // namespace kvod::capture
