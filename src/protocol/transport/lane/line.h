#pragma once

#include "protocol/transport/lane/heard_groups.h"
#include "protocol/transport/send/hop.h"

namespace kvod::transport {

// The longest train for a box. On a thin line a long one would hold up all that comes after it.
std::size_t longest_train(const Hop& hop, Rate line);
// The same for a group, given the narrowest of its boxes' lines.
std::size_t group_train(const Hop& hop, LineCapacity line);
// Whether a group of such a title may ever send long trains.
bool suits_long_trains(const Hop& hop, Rate title);

enum class Haste : std::uint8_t {
  kNone,      // it waits for the queue to empty, so that it can be longer, which costs less
  kShort,     // the box is short of this film
  kStarting,  // a viewer is waiting for it
};

// Paces one box's private film, so that it fits its line's rate and queue. Groups never wait
// for a line, or one box could hold up a crowd, so private film leaves room for those that it
// hears.
class Line {
 public:
  Line(const Hop& hop, Appetite box)
      : hop_(hop), capacity_(box.line), title_(box.title), groups_(box) {}

  Rate rate() const { return capacity_.rate; }

  HeardGroups& groups() { return groups_; }

  // When the next train may go.
  Time open_at(Time now, Haste haste);
  std::size_t train(Time now) const;
  void carry(Time now, double bytes);
  // When the last train really left.
  void note_departure(Time at);
  Time busy_until() const { return pace_at_; }

 private:
  using Left = HeardGroups::Left;

  void forget_silent(Time now);
  Duration time_for(Time now, double bytes, Left left) const;
  double private_rate(Time now, Left left) const;  // in bytes a second

  const Hop& hop_;
  LineCapacity capacity_;
  Rate title_;  // as fast as any group that the box hears
  HeardGroups groups_;
  Time pace_at_;           // when what has been sent will have left the queue
  Time soonest_at_;        // the same, if the groups that the box has left have stopped already
  Duration last_takes_{};  // on the line
};

}  // namespace kvod::transport
