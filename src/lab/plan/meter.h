#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "lab/plan/overhead.h"
#include "service/sharing/streams.h"

namespace kvod::lab::plan {

// A rate over time, kept as its changes so that a long stretch costs no more than a short one.
class Flow {
 public:
  explicit Flow(Seconds duration) : steps_(static_cast<std::size_t>(duration) + 3) {}

  void add(Seconds from, Seconds until, double rate);
  void add_at_once(Seconds at, double amount);
  std::vector<double> by_second() const;

 private:
  void step(Seconds at, double change);

  std::vector<double> steps_;
};

// Stands where transport would, and counts the film that one node is told to send.
class Meter : public sharing::Streams {
 public:
  Meter(Seconds duration, const Timeline& blocks, Overhead overhead)
      : paced(duration),
        bursts(duration),
        interaction(duration),
        repair(duration),
        blocks_(blocks),
        overhead_(std::move(overhead)) {}

  void pace(Seconds now, StreamId id, TitleId title, Seconds phase, bool is_interaction) override;
  void ride(Seconds now, StreamId id, sharing::RiderId rider, sharing::Span span) override;
  void drop(Seconds now, sharing::RiderId rider) override;

  void add_scan(Seconds from, Seconds until);
  // Counts everything up to `now`, and returns how many streams are sending.
  std::size_t settle_all(Seconds now);
  void stop_all(Seconds now);

  Flow paced;
  Flow bursts;
  Flow interaction;  // the private part of the two above
  Flow repair;

 private:
  struct Ride {
    sharing::RiderId rider;
    sharing::Span unsent;
  };
  struct Stream {
    Seconds phase = sharing::kParked;
    Seconds settled_at = 0;
    bool interaction = false;
    absl::InlinedVector<Ride, 2> rides;
  };

  bool settle(StreamId id, Stream& stream, Seconds now);
  void charge(const Stream& stream, sharing::Span film, std::size_t riders, Seconds now);
  void forget(StreamId id, sharing::RiderId rider);

  Timeline blocks_;
  Overhead overhead_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  absl::flat_hash_map<sharing::RiderId, absl::InlinedVector<StreamId, 4>> rides_;
};

}  // namespace kvod::lab::plan
