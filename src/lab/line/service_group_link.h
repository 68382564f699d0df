#pragma once

#include <deque>

#include "lab/line/queue.h"

namespace kvod::line {

// The link that a service group's boxes share, ahead of their own lines. It counts the film that it
// is offered, so a check of its load believes no node.
class ServiceGroupLink {
 public:
  // Seconds count from `origin`.
  ServiceGroupLink(double budget_streams, double stream_bytes_per_s, Time origin)
      : queue_(Queue::of_service_group(budget_streams * stream_bytes_per_s)),
        stream_bytes_per_s_(stream_bytes_per_s),
        origin_(origin) {}

  // What is left of the batch, and when it leaves. Each box that hears a `multicast` group offers
  // the same batch, which crosses only once.
  Batch pass(const Batch& batch, std::optional<Address> multicast);

  const std::vector<double>& streams_by_second() const { return streams_; }

 private:
  struct Crossing {
    Address multicast;
    Batch offered;
    Batch passed;
  };

  Batch cross(const Batch& batch);

  Queue queue_;
  double stream_bytes_per_s_;
  Time origin_;
  std::deque<Crossing> recent_;  // the latest first
  std::vector<double> streams_;
};

}  // namespace kvod::line
