#pragma once

#include <set>

#include "base/core/directory.h"
#include "base/core/random.h"
#include "film/media/generated.h"
#include "film/media/shelf.h"
#include "lab/simulate/host.h"

namespace kvod::lab::simulate {

// How long a disk takes to answer.
class ReadTimer {
 public:
  ReadTimer(Scheduler& scheduler, Random random) : scheduler_(scheduler), random_(random) {}

  void after_a_read(std::function<void()> task);  // reads overtake one another
  void in_turn(std::function<void()> task);

  // While any are given, each read takes the longest of these times.
  std::multiset<Seconds> slow_reads;
  // Reads queue for so long each, as on a drive whose bus is too narrow.
  Seconds transfer = 0;

 private:
  Scheduler& scheduler_;
  Random random_;
  Time busy_until_;
};

// A server's disk.
class Disk final : public media::Shelf {
 public:
  Disk(ServerId server, const Directory& directory, const media::GeneratedCatalog& films,
       Scheduler& scheduler, Host& host, ReadTimer& timer);

  // Empties it. From now on its films come back one by one, as if copied from their other holders.
  void wipe();
  const std::map<TitleId, Time>& whole_at() const { return whole_at_; }

  bool holds(TitleId title) const override;
  bool awaits(const wire::BlockName& name) const override;
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

 private:
  const media::GeneratedCatalog& films_;
  Scheduler& scheduler_;
  Host& host_;
  ReadTimer& timer_;
  std::map<TitleId, Time> whole_at_;
};

}  // namespace kvod::lab::simulate
