#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "service/store/format/values.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Keeps one node in the directory, from a thread of its own, whenever the store can be reached.
// The entry outlives this object by `gone_after`, so that a restart moves no films. A SilenceWatch
// then takes it out.
class Enrolment {
 public:
  Enrolment(const StoreConfig& config, ServerId id, const ServerEntry& entry, Duration gone_after);
  Enrolment(const StoreConfig& config, AccessId id, const Directory::AccessEntry& entry,
            Duration gone_after);
  // Keeps any key there, as a mark that somebody is present.
  Enrolment(const StoreConfig& config, const std::string& key, Duration gone_after);

  // The store gets the newest entry as soon as it can be reached. It does not block.
  void amend(const ServerEntry& entry) { set(encode(entry)); }
  void amend(const Directory::AccessEntry& entry) { set(encode(entry)); }

 private:
  void set(std::string value);
  void stay_enrolled(const std::stop_token& stop, const StoreConfig& config, const std::string& key,
                     Duration gone_after);
  // Waits for the value to differ from `stored`, but no longer than `longest`.
  std::string await_change(const std::stop_token& stop, const std::string& stored,
                           Duration longest);

  std::mutex mutex_;
  std::condition_variable_any amended_;
  std::string value_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::store
