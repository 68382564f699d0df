#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/core/ids.h"
#include "service/store/store_config.h"

namespace kvod::store {

class Client;

// What a server's disks held. Unlike its entry in the directory this never lapses, so a server that
// starts on an empty mount point, however much later, knows what it is without.
struct DiskRecord {
  std::uint64_t label = 0;  // of the disk that it has, or 0 for none
  std::set<TitleId> films;
  std::set<TitleId> awaited;  // lay on a disk that it had before, and are not on this one

  // A film that is gone from the same disk was deleted. One that went with its disk may come back.
  void observe(std::uint64_t label_now, std::set<TitleId> films_now);

  bool operator==(const DiskRecord&) const = default;
};

// Of every server that the store has ever had.
std::map<ServerId, DiskRecord> read_disk_records(Client& client);

// Keeps one server's record in the store, from a thread of its own. No call blocks.
class DiskRegister {
 public:
  DiskRegister(const StoreConfig& config, ServerId server, DiskRecord found);

  void observe(std::uint64_t label, std::set<TitleId> films);
  std::set<TitleId> awaited() const;
  void give_up(TitleId film);  // it is no longer needed from there

 private:
  void run(const std::stop_token& stop, const StoreConfig& config, const std::string& key);
  DiskRecord record() const;
  void take_over(DiskRecord earlier);

  mutable std::mutex mutex_;
  DiskRecord record_;
  std::optional<DiskRecord> found_;  // at the start, until the store's record has been taken over
  std::jthread thread_;              // last, so that it ends first
};

}  // namespace kvod::store
