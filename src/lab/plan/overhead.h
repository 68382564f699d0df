#pragma once

#include <vector>

#include "base/core/title.h"
#include "lab/scenario/scenario.h"

// What packets add to the film that policy schedules, and to the time that it takes. `plan` sends
// none, so these are estimates; a test holds them to `simulate`.
namespace kvod::lab::plan {

// Throws UsageError, naming the key, if a line loses too much for the estimates to mean anything.
void refuse_hopeless_lines(const Scenario& scenario);

class Overhead {
 public:
  Overhead(const line::Impairment& line, const Cadence& blocks, double stream_bytes_per_s);

  // Parity and repair, as a share of a stream with so many riders.
  double share(std::size_t riders);
  double packets_per_s() const { return packets_per_s_; }
  double scan_streams() const { return scan_streams_; }

  // One way, for a message that is sent twice and repeated until answered.
  Seconds message_time(Random& random) const;
  // One way, until a block of `share` of the usual size is whole.
  Seconds block_time(Random& random, double share = 1) const;

 private:
  Seconds delay(Random& random) const;

  line::Impairment line_;
  double loss_;
  double packets_;  // in a block
  double packets_per_s_;
  double scan_streams_;
  std::vector<double> shares_;
};

}  // namespace kvod::lab::plan
