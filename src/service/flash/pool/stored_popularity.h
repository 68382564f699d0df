#pragma once

#include <functional>
#include <memory>

#include "service/flash/popularity.h"
#include "service/store/etcd/client.h"
#include "service/store/session_store.h"

namespace kvod::flash {

// The cluster's Popularity, as the store has it. Every call blocks, and throws Error if the store
// does not answer. If the store has lost it, the next call puts back what was last read, and keeps
// whatever has been counted or pinned since the loss.
class StoredPopularity {
 public:
  StoredPopularity(const store::StoreConfig& config, Duration patience, std::stop_token stop = {})
      : client_(config, patience, std::move(stop)) {}

  std::shared_ptr<const Popularity> read();
  // `change` is tried again whenever somebody else has made one meanwhile. Throws Error rather than
  // overwrite a value of a later version.
  void amend(const std::function<void(Popularity&)>& change);

 private:
  // False if the store has changed since `revision`.
  bool write(const Popularity& popularity, store::Date begun, std::int64_t revision);

  store::Client client_;
  std::int64_t revision_ = 0;
  std::string unreadable_;            // why the value of that revision is, though it is intact
  std::optional<store::Date> begun_;  // of `known_`; a value that was begun later follows a loss
  std::shared_ptr<const Popularity> known_ = std::make_shared<Popularity>();
};

}  // namespace kvod::flash
