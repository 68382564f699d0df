#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/core/ids.h"

namespace kvod::media {

// Threads for blocking reads. One film may occupy only a few of them, so that a file on a failing
// patch of disk cannot hold up the others. Destroying it drops the reads that have not begun.
class ReadPool {
 public:
  static constexpr int kThreads = 16;
  static constexpr int kThreadsForOneFilm = 5;  // one may be repeating a read that hangs
  static constexpr std::size_t kMaxWaitingForOneFilm = 8192;  // 750 streams, 5 s behind

  ReadPool();

  // False if that film has too many reads waiting.
  [[nodiscard]] bool submit(TitleId title, std::function<void()> read);

 private:
  struct Job {
    TitleId title{};
    std::function<void()> read;
  };
  struct Film {
    int admitted = 0;  // in `ready_`, or running
    std::deque<std::function<void()>> waiting;
  };

  void work(const std::stop_token& stop);
  void finished(TitleId title);

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<Job> ready_;
  absl::flat_hash_map<TitleId, Film> films_;
  std::vector<std::jthread> threads_;
};

}  // namespace kvod::media
