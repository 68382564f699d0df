#pragma once

#include "base/core/random.h"
#include "base/core/time.h"
#include "client/box/beacon_record.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {

// When a box that is away should try its home node again.
class HomeWatch {
 public:
  HomeWatch(Time now, std::uint64_t seed);

  void receive(Time now, const wire::Beacon& beacon);
  bool heard(Time now) const { return beacons_.is_heard(now); }
  // A box that hears no beacon anywhere can only wait, and then try.
  bool due(Time now, bool hears_beacons) const;

  void returned(Time now) { returned_at_ = now; }
  void left(Time now);
  void not_taken_back(Time now);

 private:
  void wait(Time now, int doublings);

  Random random_;
  BeaconRecord beacons_;
  Time steady_since_;
  Duration steady_for_{};  // that is asked of its beacon
  Time not_before_;
  Time returned_at_ = Time::min();
  int relapses_ = 0;  // returns that did not last
};

}  // namespace kvod::box
