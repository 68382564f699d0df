#pragma once

#include <set>

#include "base/core/directory.h"
#include "base/core/random.h"
#include "film/media/generated.h"
#include "film/media/shelf.h"
#include "lab/simulate/host.h"

namespace kvod::lab::simulate {

// A server's disk. Reads take their time and overtake one another.
class Disk final : public media::Shelf {
 public:
  Disk(ServerId server, const Directory& directory, const media::GeneratedCatalog& films,
       Scheduler& scheduler, Host& host, Random random);

  // Empties it. From now on its films come back one by one, as if copied from their other holders.
  void wipe();
  // While any are given, each read takes the longest of these times.
  std::multiset<Seconds> slow_reads;

  bool holds(TitleId title) const override;
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

 private:
  const media::GeneratedCatalog& films_;
  Scheduler& scheduler_;
  Host& host_;
  Random random_;
  std::map<TitleId, Time> whole_at_;
};

}  // namespace kvod::lab::simulate
