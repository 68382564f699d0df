#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/baselines/designs.h"

namespace kvod::lab {

double textbook_split_and_merge(std::span<const Play> playing, Seconds now, Seconds interval,
                                const Audience& audience) {
  const auto stream_of = [&](const Play& play) {  // its title and phase
    return std::pair(play.title, std::ceil(play.phase / interval - 1e-9) * interval);
  };
  const ClusterSpec& cluster = audience.scenario().cluster;
  std::vector<Seconds> room(cluster.access_nodes, cluster.synch_buffer);
  double streams = 0;
  while (!playing.empty()) {
    const auto stream = stream_of(playing.front());
    const auto [title, phase] = stream;
    const std::size_t batch =
        std::ranges::find_if(playing, [&](const Play& play) { return stream_of(play) != stream; }) -
        playing.begin();
    const double rate = playing.front().streams;
    bool ridden = false;
    for (const Play& play : playing.first(batch)) {
      const Seconds offset = phase - play.phase;
      const bool merges = batch > 1 && offset * rate <= room[play.node];
      if (merges) room[play.node] -= offset * rate;
      if (!merges || now < play.from + offset) streams += rate;  // private for good, or its patch
      ridden = ridden || merges;
    }
    if (ridden && phase + now < audience.catalog()[title].timeline.length()) streams += rate;
    playing = playing.subspan(batch);
  }
  return streams;
}

}  // namespace kvod::lab
