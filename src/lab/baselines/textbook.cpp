#include <cmath>
#include <optional>
#include <utility>

#include "lab/baselines/designs.h"

namespace kvod::lab {

double textbook_split_and_merge(std::span<const Play> playing, Seconds now, Seconds interval,
                                const Audience& audience) {
  const ClusterSpec& cluster = audience.scenario().cluster;
  std::vector<Seconds> room(cluster.access_nodes, cluster.synch_buffer);
  std::optional<std::pair<std::uint32_t, Seconds>> last_stream;  // its title and phase
  double streams = 0;
  for (const Play& play : playing) {
    const Seconds phase = std::ceil(play.phase / interval - 1e-9) * interval;
    const Seconds offset = phase - play.phase;
    if (offset > room[play.node]) {
      ++streams;
      continue;
    }
    room[play.node] -= offset;
    if (now < play.from + offset) ++streams;  // its patch
    const bool still_running = phase + now < audience.catalog()[play.title].timeline.length();
    if (still_running && last_stream != std::pair(play.title, phase)) ++streams;
    last_stream = {play.title, phase};
  }
  return streams;
}

}  // namespace kvod::lab
