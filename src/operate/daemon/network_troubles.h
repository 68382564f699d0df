#pragma once

#include <deque>

#include "base/core/trouble.h"
#include "base/io/udp.h"

namespace kvod::daemon {

// What is wrong with a node's own networking, from how its counters have moved of late.
class NetworkTroubles {
 public:
  struct Sample {
    io::UdpCounters udp;
    std::vector<Address> silent_relays;
  };

  // Once a second.
  void add(Sample sample);
  Troubles troubles() const;

 private:
  struct Rise {
    std::uint64_t total = 0;
    int seconds = 0;  // in which there was any
  };
  Rise rise_of(std::uint64_t io::UdpCounters::* counter) const;

  void add_refused_sends(Troubles& troubles) const;
  void add_overflows(Troubles& troubles) const;

  std::deque<Sample> samples_{1};
};

}  // namespace kvod::daemon
