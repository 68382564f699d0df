#pragma once

#include <functional>
#include <memory>

#include "base/core/directory.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Keeps a daemon's Directory equal to the store's. The directory is touched only in tasks given
// to `post`, and stays as it was while the store is out of reach. Destroy it on that thread.
class Follower {
 public:
  // `changed` is called after the first whole reading, even of an empty store, and after every
  // change from then on. A Title's address stays the same until the title is erased.
  Follower(const StoreConfig& config, Directory& directory, Post post,
           std::function<void(Time)> changed);
  ~Follower();

 private:
  class Reader;
  std::unique_ptr<Reader> reader_;
};

}  // namespace kvod::store
