#pragma once

#include "client/box/observer.h"
#include "client/box/uplink.h"

namespace kvod::box {

// Asks one node after another for the household's unfinished films.
class Listing {
 public:
  Listing(const Hub& hub, Uplink& uplink, Observer& observer)
      : hub_(hub), uplink_(uplink), observer_(observer) {}

  void begin(Time now, Time give_up_at);
  void receive(Time now, const wire::Unfinished& answer);
  void advance(Time now);
  Time deadline() const { return next_; }

 private:
  const Hub& hub_;
  Uplink& uplink_;
  Observer& observer_;
  Time next_ = kNever;
  Time give_up_at_;
  std::size_t tries_ = 0;
};

}  // namespace kvod::box
