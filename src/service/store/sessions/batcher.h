#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "service/store/etcd/agreed_clock.h"
#include "service/store/sessions/backlog.h"

namespace kvod::store {

class Dispatcher;

struct BatchCounters {
  std::uint64_t batches = 0;
  std::uint64_t failed_batches = 0;
  std::uint64_t dropped = 0;  // never answered: the queue was full, or they waited too long
};

// Sends one group of the store its requests, a batch at a time, from a thread of its own. Those
// that the group does not serve go back to the dispatcher.
class Batcher {
 public:
  Batcher(const StoreConfig& config, const AgreedClock& clock, Dispatcher& dispatcher, Post post);

  void submit(Backlog::Lane lane, Backlog::Request request);
  BatchCounters counters();

 private:
  void run(const StoreConfig& config, const std::stop_token& stop);
  void commit(Client& client, BatchWriter& writer, BatchWriter::Batch& batch);
  void give_back_unserved(const Deed& deed, BatchWriter::Batch& batch);
  Time next_tick(Duration period, std::size_t groups) const;
  bool fill(BatchWriter::Batch& batch, Backlog::Store store, const std::stop_token& stop);
  void deliver(std::vector<BatchWriter::Answer> answers);
  void abandon(BatchWriter::Batch& batch);

  std::uint32_t group_;
  const AgreedClock& clock_;
  Dispatcher& dispatcher_;
  Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Backlog backlog_;
  BatchCounters counters_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
