#pragma once

#include <optional>

#include "base/core/time.h"
#include "base/core/units.h"

namespace kvod::transport {

// A link that has narrowed under an access node's feeds, and the trials that find it wide again:
// see journal/a-hubs-link.md.
//
// In a trial the node asks its servers for film that it does not need. The nodes of a hub may share
// the link, and each would find the others' spare. So all try at the same instants of the date.
class Choke {
 public:
  // What the last 200 ms brought, and whether film queues or is lost on its way just now.
  struct Reading {
    Rate arriving;
    bool queues = false;
  };

  Choke(Time now, Rate streams, Rate feeds)
      : streams_(streams), needed_(feeds), confirmed_at_(now), tries_from_(now + kRecovery) {}

  void narrow_to(Time now, Rate streams);
  // Every 50 ms or so. Returns the film to ask for, if a trial begins.
  ByteCount advance(Time now, Duration date, Reading reading, Rate feeds);

  Rate streams() const { return streams_; }
  // Less at first, so that there is room to bring again what the choke has cost.
  Rate usable(Time now) const { return now < tries_from_ ? kUsableAtFirst * streams_ : streams_; }
  Rate offered() const { return trial_ ? step_ * streams_ : streams_; }
  bool is_over(Time now) const;

 private:
  static constexpr std::chrono::seconds kRecovery{2};
  static constexpr double kUsableAtFirst = 0.8;
  static constexpr double kGentleStep = 1.3;

  struct Trial {
    Time ends_at;
    Rate best;
    int queued = 0;  // readings
  };

  void conclude(Time now, const Trial& trial);

  Rate streams_;
  Rate needed_;  // by the feeds, when it was found
  Time confirmed_at_;
  Time tries_from_;
  Time queued_at_ = Time::min();
  Duration date_{};  // of the last reading
  double step_ = kGentleStep;
  std::optional<Trial> trial_;
};

}  // namespace kvod::transport
