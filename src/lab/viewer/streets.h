#pragma once

#include <deque>

#include "lab/audience/script.h"
#include "lab/history/writer.h"
#include "lab/line/line.h"
#include "lab/scenario/service_group_map.h"

namespace kvod::lab {

// The emulated links of a scenario's service groups, for one thread that has all their boxes.
class Streets {
 public:
  Streets(const Audience& audience, Time origin);

  // None if the seat is in no group.
  std::optional<std::uint32_t> ip_of(SeatIndex seat) const { return map_.ip_of(seat); }
  // The seat's own line, behind its group's link if it has one.
  line::Line line_to(SeatIndex seat);
  // What each link was offered in each second of the run.
  void write_loads(history::Writer& history) const;

 private:
  const Audience& audience_;
  ServiceGroupMap map_;
  std::deque<line::ServiceGroupLink> links_;
};

}  // namespace kvod::lab
