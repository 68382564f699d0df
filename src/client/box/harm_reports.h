#pragma once

#include <deque>

#include "client/box/hub.h"
#include "client/box/uplink.h"

namespace kvod::box {

// What viewers suffered in sessions that ended before a node had counted it, as when they gave up
// in an outage. The box tells of it for as long as it is switched on, until some node answers.
class HarmReports {
 public:
  HarmReports(const Hub& hub, Uplink& uplink) : hub_(hub), uplink_(uplink) {}

  // `node` served the session last. It is asked first, since it may have counted a part already.
  void add(Time now, wire::HarmReport report, Address node);
  void receive(Time now, const wire::HarmReport& answer);
  void advance(Time now);
  Time deadline() const { return next_; }

 private:
  struct Owed {
    wire::HarmReport report;
    Address node;
  };

  const Hub& hub_;
  Uplink& uplink_;
  std::deque<Owed> owed_;  // only the oldest is sent
  Time next_ = kNever;
  std::size_t tries_ = 0;
};

}  // namespace kvod::box
