#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "service/store/format/values.h"

namespace kvod::store {

// A node's copy of the directory on its own disk, laid out as a backup is. It is written by a
// thread of its own, so that a disk that fails or hangs holds up nothing.
class DirectoryFile {
 public:
  DirectoryFile(std::filesystem::path path, bool makes_folder);

  std::optional<Entries> read() const;  // nothing if it is missing or damaged
  void write_soon(Entries entries);
  // `entries` is called on the file's own thread when the write begins, so that a large directory
  // is copied once for each write, and not for each change.
  void fetch_and_write_soon(std::function<Entries()> entries);
  std::string failure() const;  // of the last write; empty if that worked

 private:
  void note_failure(const std::string& cause);
  void run(const std::stop_token& stop);
  std::uintmax_t write(const Entries& entries) const;

  std::filesystem::path path_;
  bool makes_folder_;
  mutable std::atomic<bool> has_warned_ = false;  // of a damaged file
  mutable std::mutex mutex_;
  std::string failure_;
  std::condition_variable_any arrived_;
  std::function<Entries()> unwritten_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
