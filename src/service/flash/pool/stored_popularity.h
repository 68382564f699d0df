#pragma once

#include <functional>
#include <memory>

#include "service/flash/popularity.h"
#include "service/store/etcd/client.h"

namespace kvod::flash {

// The cluster's Popularity, as the store has it. Every call blocks, and throws Error if the store
// does not answer. If the store has lost it, what was last read stands in for it.
class StoredPopularity {
 public:
  StoredPopularity(const store::StoreConfig& config, Duration patience, std::stop_token stop = {})
      : client_(config, patience, std::move(stop)) {}

  std::shared_ptr<const Popularity> read();
  // `change` is tried again whenever somebody else has made one meanwhile. Throws Error rather than
  // overwrite a value of a later version.
  void amend(const std::function<void(Popularity&)>& change);

 private:
  store::Client client_;
  std::int64_t revision_ = 0;
  std::string unreadable_;  // why the value of that revision is, though it is intact
  std::shared_ptr<const Popularity> known_ = std::make_shared<Popularity>();
};

}  // namespace kvod::flash
