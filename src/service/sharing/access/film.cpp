#include "service/sharing/access/film.h"

#include <ranges>

#include "service/sharing/line_fit.h"

namespace kvod::sharing {

Seconds Viewer::room() const {
  // A box starts its picture up to this long after its grant, and so runs behind what is assumed.
  constexpr Seconds kStartSlack = 0.3;
  // Film comes early only on a second stream.
  if (most_rides() == 1) return kLead;
  // It also holds the block that it shows, and the one that starts at the limit.
  return std::max(kLead, box.buffer / film->rate - 2 * film->timeline.block_length() - kStartSlack);
}

Seconds Viewer::outrun_by() const {
  Seconds most = 0;
  for (const Ride& ride : route) most = std::max(most, ride.phase - (picture + room()));
  return most;
}

void Viewer::note_overflow(Time now) {
  const Seconds memory = box.buffer / film->rate;
  const BlockIndex first = film->block_at(position(now) + memory - film->timeline.block_length());
  settle(now);
  if (first < lacking.hull().from) overflowed = {first, lacking.hull().from};
}

Seconds Viewer::useful_room() const { return std::min(room(), film->most_useful_room); }

int Viewer::most_rides() const { return most_rides_on(box.line, film->rate); }

StreamId Viewer::lasting_ride() const {
  for (const Ride& ride : route) {
    if (film->reaches_end(ride.blocks)) return ride.stream;
  }
  return {};
}

int Viewer::riders() const {
  return route.empty() ? 0 : film->streams[film->stream_index(route.front().phase, *this)].riders;
}

// A picture that has yet to begin, with no failure to excuse a stall, is better off waiting.
// Each server stream is charged to the node that leads it, and there to all who play the title.
Cost Viewer::present_cost(Time now) const {
  const auto streams = std::ranges::count_if(film->feeds, [&](const Feed& feed) {
    return feed.carries_play() && feed.leading.contains(film->coming(feed.phase, now).from);
  });
  double playing = 0;
  for (const auto& [second, viewers] : film->clusters) playing += viewers;
  return {.plant = 1.0 / std::max(1, riders()),
          .servers = std::min(1.0, static_cast<double>(streams) / playing)};
}

bool Viewer::restores_film() const {
  const bool reboots = !admitted && standing == Standing::kRebooted;
  return request->command.renews || (request->priority == Priority::kFailover && !reboots);
}

void Viewer::settle(Time now) {
  if (route.empty()) return;
  lacking = {};
  for (Ride& ride : route) {
    ride.blocks = ride.blocks & film->coming(ride.phase, now);
    lacking.insert(ride.blocks);
  }
  if (!missed.empty()) lacking.insert(missed & film->coming(need(), now));
  if (overflowed.empty()) return;
  // More overflows for as long as its rides go on.
  if (!lacking.empty()) overflowed.until = std::max(overflowed.until, lacking.hull().from);
  lacking.insert(overflowed & film->coming(need(), now));
}

BlockSet Film::held(Time now, Band band) const {
  if (is_resident(Track::kPlay)) return all();
  BlockSet blocks;
  for (const Hold& hold : holds) {
    if (hold.arrives < band.least || hold.leaves > band.most) continue;
    blocks.insert(hold.present(timeline, now));
  }
  return blocks;
}

// A crowd's starts count on the same film, and each try walks all the holds. So a start adds only
// what no hold keeps for it. A hold is never lengthened unless all its blocks are among the
// start's, since some of the others may have left the buffer.
void Film::hold_in_case(const BlockSet& blocks, Phase source, Phase leaves) {
  BlockSet unheld = blocks;
  for (Hold& hold : holds | std::views::reverse) {
    if (unheld.empty()) return;
    if (hold.arrives != source || !unheld.intersects(hold.blocks)) continue;
    if (blocks.first_absent(hold.blocks.from) >= hold.blocks.until) {
      hold.leaves = std::min(hold.leaves, leaves);
    }
    if (hold.leaves <= leaves) unheld.erase(hold.blocks);
  }
  for (const BlockRange run : unheld) holds.push_back(Hold::in_case(run, source, leaves));
}

// A buffer that overflows calls this for each block, so the holds that it misses are not rebuilt.
void Film::forget(const BlockSet& blocks) {
  const BlockRange hull = blocks.hull();
  std::vector<Hold> pieces;
  std::erase_if(holds, [&](const Hold& hold) {
    if ((hold.blocks & hull).empty()) return false;
    for (const BlockRange run : BlockSet(hold.blocks) - blocks) {
      pieces.emplace_back(hold).blocks = run;
    }
    return true;
  });
  holds.insert(holds.end(), pieces.begin(), pieces.end());
}

void Film::note_reader(Phase source, const BlockSet& blocks, Phase reader) {
  for (Hold& hold : holds) {
    if (hold.arrives == source && reader < hold.last_reader && blocks.intersects(hold.blocks)) {
      hold.last_reader = reader;
    }
  }
}

void Film::hold_only_for_readers() {
  for (Hold& hold : holds) {
    if (hold.last_reader != Phase::already()) hold.leaves = std::max(hold.leaves, hold.last_reader);
  }
}

std::size_t Film::stream_index(Phase phase, const Viewer& viewer) const {
  const std::pair key{phase, viewer.box.hears_groups ? ViewerId{} : viewer.id};
  const auto key_of = [](const VirtualStream& stream) {
    return std::pair{stream.phase, stream.only};
  };
  return std::ranges::lower_bound(streams, key, std::greater{}, key_of) - streams.begin();
}

}  // namespace kvod::sharing
