#pragma once

#include "service/flash/stock.h"

namespace kvod::lab::plan {

// One node's flash, with no blocks: what policy has had sent is taken to have been written.
class Flash {
 public:
  using Contents = std::map<flash::TrackId, ByteCount>;

  Flash(ByteCount capacity, const Directory& directory, sharing::AccessPolicy& policy,
        const Contents& contents, Time now);

  // Once a second. Returns the film that it has written in that time.
  ByteCount advance(Time now);

  flash::Stock stock;

 private:
  const sharing::AccessPolicy& policy_;
};

}  // namespace kvod::lab::plan
