#include "film/capture/cut/path_meter.h"

namespace kvod::capture {
namespace {

constexpr Seconds kLeastWorthAShift = 1;
// Two for each block, so about a minute's. A recorder that was held up has late ones for less.
constexpr std::size_t kMostSamples = 240;
constexpr std::size_t kMostHeard = 100'000;  // which is more than a backlog holds of most feeds

}  // namespace

void PathMeter::note_heard(std::uint64_t picture, Date arrival, Date listening_since) {
  heard_.push_back({picture, arrival, listening_since});
  if (heard_.size() > kMostHeard) heard_.pop_front();
  const auto found = std::ranges::find(recorded_, picture, &Dated::picture);
  if (found == recorded_.end()) return;
  add_sample(heard_.back(), found->date);
  recorded_.erase(found);
}

void PathMeter::note_recorded(const Timeline& timeline, const Cursor& cursor) {
  const auto& pictures = cursor.pictures();
  if (pictures.empty() || std::exchange(last_recorded_, pictures[0]) == pictures[0]) return;
  const Mark mark = mark_of(timeline, cursor);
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
  const Seconds least = samples_.empty() ? 0 : std::ranges::min(samples_);
  return least > kLeastWorthAShift ? least : 0;
}

// One that was not listening the first time would take a film that is sent again for a late one.
void PathMeter::add_sample(const Dated& heard, Date aired) {
  const Seconds delay = to_seconds(heard.date - aired);
  if (delay > kLongest || heard.listening_since > after(aired, kLeastWorthAShift)) return;
  samples_.push_back(delay);
  if (samples_.size() > kMostSamples) samples_.pop_front();
}

}  // namespace kvod::capture
