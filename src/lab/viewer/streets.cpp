#include "lab/viewer/streets.h"

#include "lab/viewer/viewer.h"

namespace kvod::lab {

Streets::Streets(const Audience& audience, Time origin)
    : audience_(audience), map_(audience.scenario()) {
  const Scenario& scenario = audience.scenario();
  for (const double streams : scenario.cluster.service_groups) {
    links_.emplace_back(streams, scenario.stream_bytes_per_s(), origin);
  }
}

line::Line Streets::line_to(SeatIndex seat) {
  line::Line line = line_to_box(audience_, seat);
  if (const auto group = audience_.spec_of(seat).service_group) line.put_behind(links_[*group]);
  return line;
}

void Streets::write_loads(history::Writer& history) const {
  for (int group = 0; group < std::ssize(links_); ++group) {
    Seconds second = 0;
    for (const double streams : links_[group].streams_by_second()) {
      history.write(history::ServiceGroupLoad{second++, group, streams});
    }
  }
}

}  // namespace kvod::lab
