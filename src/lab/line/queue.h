#pragma once

#include <vector>

#include "base/core/footprint.h"
#include "base/core/time.h"
#include "lab/line/impairment.h"
#include "protocol/wire/inlet.h"
#include "protocol/wire/packet.h"

namespace kvod::line {

// Datagrams of one size, which pass one point evenly in [from, until].
struct Batch {
  Time from;
  Time until;
  wire::Mask datagrams = 0;
  std::size_t bytes = 0;  // of each
  bool media = false;

  static Batch at_once(Time at, std::size_t count, std::size_t bytes, bool media) {
    return {at, at, wire::all_of(count), bytes, media};
  }
  static Batch of(const wire::Inlet::Offer& offer) {
    return at_once(offer.at, offer.count, offer.bytes, offer.media);
  }
  // What each counts for against a rate: film without its header, and any other datagram whole.
  std::size_t payload() const {
    return media && bytes > wire::kHeaderBytes ? bytes - wire::kHeaderBytes : bytes;
  }
  bool operator==(const Batch&) const = default;
};

// A rate, behind a queue that drops at its tail.
class Queue {
 public:
  // It always has room for one packet.
  Queue(double payload_per_s, Seconds longest_wait);

  // A line of the usual 8 streams or more carries at least 1 Mbit/s.
  static Queue of_box(double stream_bytes_per_s, double queue_kb,
                      double line_streams = kUsualLineStreams);
  // 1.15 times the budget, and 10 Mbit/s more.
  static Queue of_node(double budget_bytes_per_s);
  // 1.15 times the budget.
  static Queue of_service_group(double budget_bytes_per_s);

  // Those that fit, and when they leave. A busy host reads its sockets out of turn, so a batch may
  // be older than the last few dozen; it meets the queue as that was when it really came.
  Batch pass(Batch batch);

  void outline(Footprint& footprint) const { footprint.add_all(recent_); }

 private:
  struct Taken {
    Seconds entered;
    Seconds work;
    Seconds empty_at;  // once this one is through
  };

  void remember(std::vector<Taken>::iterator place, Taken taken);

  double payload_per_s_;
  Seconds longest_wait_;
  std::vector<Taken> recent_;  // in the order in which they entered
};

}  // namespace kvod::line
