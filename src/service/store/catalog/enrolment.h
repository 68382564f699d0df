#pragma once

#include <string>
#include <thread>

#include "base/core/directory.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Keeps one node in the directory, from a thread of its own, whenever the store can be reached.
// The entry outlives this object by `gone_after`, so that a restart moves no films.
class Enrolment {
 public:
  Enrolment(const StoreConfig& config, ServerId id, Address address, Duration gone_after);
  Enrolment(const StoreConfig& config, AccessId id, const Directory::AccessEntry& entry,
            Duration gone_after);

 private:
  std::jthread thread_;
};

}  // namespace kvod::store
