#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <vector>

#include "base/core/directory.h"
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
  Meter(Seconds duration, const Directory& directory, Overhead overhead)
      : paced(duration),
        bursts(duration),
        interaction(duration),
        repair(duration),
        groups(duration),
        from_flash(duration),
        directory_(directory),
        overhead_(std::move(overhead)) {}

  void open(Time now, StreamId id, TitleId title, Track track, Phase phase) override;
  void ride(Time now, StreamId id, sharing::RiderId rider, const BlockSet& blocks) override;
  void close(Time now, StreamId id) override;
  void drop(Time now, sharing::RiderId rider) override;
  void lease_start(Time /*now*/, sharing::RiderId /*rider*/, Rate /*rate*/,
                   Time /*until*/) override {}
  void lease_asks(Time /*now*/, sharing::RiderId /*rider*/, Rate /*rate*/) override {}
  void show(sharing::RiderId /*viewer*/, Phase /*picture*/) override {}

  void add_scan(TitleId title, Seconds from, Seconds until);
  // Counts everything up to `now`, and returns how many streams are sending.
  std::size_t settle_all(Time now);
  void stop_all(Time now);

  Flow paced;
  Flow bursts;
  Flow interaction;  // the private part of the two above
  Flow repair;
  Flow groups;
  Flow from_flash;
  std::function<bool(TitleId, Track)> is_on_flash = [](TitleId, Track) { return false; };

 private:
  struct Ride {
    sharing::RiderId rider;
    BlockSet unsent;
  };
  struct Stream {
    TitleId title;
    const Timeline* timeline;
    double rate;  // of the track
    Phase phase;
    BlockIndex settled_until;
    absl::InlinedVector<Ride, 2> rides;
  };

  void settle(Stream& stream, Time now);
  void charge(const Stream& stream, BlockRange blocks, std::size_t riders, bool lasts);

  const Directory& directory_;
  Overhead overhead_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  absl::flat_hash_map<sharing::RiderId, absl::InlinedVector<StreamId, 4>> rides_;
};

}  // namespace kvod::lab::plan
