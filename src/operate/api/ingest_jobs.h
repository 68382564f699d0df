#pragma once

#include <list>
#include <mutex>
#include <semaphore>
#include <thread>

#include "operate/api/ingest_job.h"
#include "operate/api/ingest_order.h"

namespace kvod::api {

class Backend;

// Runs `kvod ingest` for each order, in a process that can read only the inbox. Jobs are kept in
// the store for a week, so any node can tell of them. Any thread may call it.
class IngestJobs {
 public:
  static constexpr int kAtOnce = 2;
  static constexpr std::size_t kMostUnfinished = 64;

  IngestJobs(Backend& backend, std::filesystem::path program, const Inbox& inbox);

  // These throw a Problem.
  Json start(const Fields& fields);
  Json find(const std::string& id);

  bool has_unfinished();

 private:
  struct Worker {
    std::atomic<bool> is_done = false;
    std::jthread thread;
  };

  void see_through(IngestJob job, const IngestOrder& order, const std::stop_token& stop);
  void run_command(IngestJob& job, const IngestOrder& order, const std::function<bool()>& rest);
  void store(const IngestJob& job);

  Backend& backend_;
  std::filesystem::path program_;
  Inbox inbox_;
  std::counting_semaphore<kAtOnce> turns_{kAtOnce};
  std::mutex mutex_;
  std::list<Worker> workers_;  // last, so that they end before the rest is destroyed
};

}  // namespace kvod::api
