#include "service/store/sessions/etcd_session_store.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "service/store/sessions/record_writer.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// etcd's cost is mostly for each transaction, so a busy node waits this long between batches.
constexpr Duration kBatchEvery = 50ms;
// Small, so that even with every node's batch full, each is answered before its boxes ask again.
constexpr std::size_t kBatchViewings = 128;
constexpr std::size_t kMaxWaiting = 20'000;
constexpr Duration kBoxAsksAgain = 500ms;
constexpr Duration kPatience = 3s;

static_assert(kBatchViewings < kMaxOperations);

}  // namespace

class EtcdSessionStore::Batcher {
 public:
  Batcher(const StoreConfig& config, Post post, AnchorOf anchor_of)
      : post_(std::move(post)),
        anchor_of_(std::move(anchor_of)),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

  void submit(Viewing viewing, RecordWriter::Change change) {
    std::string anchor = anchor_of_ ? anchor_of_(viewing) : "";
    const std::scoped_lock lock(mutex_);
    if (waiting_.size() >= kMaxWaiting) drop_oldest();
    waiting_.push_back({viewing, std::move(anchor), std::move(change), Clock::now()});
    if (waiting_.size() == 1) arrived_.notify_one();
  }

  Counters counters() {
    const std::scoped_lock lock(mutex_);
    return counters_;
  }

 private:
  struct Request {
    Viewing viewing;
    std::string anchor;
    RecordWriter::Change change;
    Time arrived;
  };

  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, kPatience, stop);
    RecordWriter writer(client);
    RecordWriter::Batch batch;
    bool failing = false;
    while (fill(batch, stop)) {
      const Time next = Clock::now() + kBatchEvery;
      const bool full = batch.size() == kBatchViewings;
      try {
        deliver(writer.commit(batch));
        // Most stale guesses are of a viewer who is just starting, and is waiting for this.
        if (!batch.empty()) deliver(writer.commit(batch));
        if (std::exchange(failing, false)) spdlog::info("store: saving again");
      } catch (const std::exception& error) {
        if (stop.stop_requested()) return;
        if (!std::exchange(failing, true)) spdlog::warn("store: not saving: {}", error.what());
        abandon(batch);
      }
      if (!full) rest(stop, next - Clock::now());
    }
  }

  // Waits until there is work, and returns false when it is time to stop. The newest go first:
  // after an outage the older ones have been asked again elsewhere, and serving those copies too
  // would keep the store overloaded for good.
  bool fill(RecordWriter::Batch& batch, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, stop, [&] { return !batch.empty() || !waiting_.empty(); });
    for (; !waiting_.empty() && batch.size() < kBatchViewings; waiting_.pop_back()) {
      auto& [anchor, changes] = batch[waiting_.back().viewing];
      anchor = std::move(waiting_.back().anchor);
      changes.insert(changes.begin(), std::move(waiting_.back().change));
    }
    const Time stale = Clock::now() - kBoxAsksAgain;
    while (!waiting_.empty() && waiting_.front().arrived < stale) drop_oldest();
    ++counters_.batches;
    return !stop.stop_requested();
  }

  void drop_oldest() {
    waiting_.pop_front();
    ++counters_.dropped;
  }

  void deliver(std::vector<RecordWriter::Answer> answers) {
    if (answers.empty()) return;
    post_([alive = std::weak_ptr(alive_), answers = std::move(answers)](Time now) {
      for (const RecordWriter::Answer& answer : answers) {
        if (!alive.expired()) answer(now);
      }
    });
  }

  void abandon(RecordWriter::Batch& batch) {
    const std::scoped_lock lock(mutex_);
    ++counters_.failed_batches;
    for (const auto& [viewing, requests] : batch) counters_.dropped += requests.changes.size();
    batch.clear();
  }

  Post post_;
  AnchorOf anchor_of_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::deque<Request> waiting_;
  Counters counters_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

EtcdSessionStore::EtcdSessionStore(const StoreConfig& config, Post post, AnchorOf anchor_of)
    : batcher_(std::make_unique<Batcher>(config, std::move(post), std::move(anchor_of))) {}

EtcdSessionStore::~EtcdSessionStore() = default;

void EtcdSessionStore::recall(Viewing viewing, std::uint64_t session,
                              std::function<void(Time, const Recalled&)> done) {
  batcher_->submit(viewing, [session, done = std::move(done)](ViewingRecord& record) {
    return [done, recalled = record.recall(session)](Time now) { done(now, recalled); };
  });
}

void EtcdSessionStore::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  batcher_->submit(save.viewing, [save, done = std::move(done)](ViewingRecord& record) {
    return [done, outcome = record.save(save)](Time now) { done(now, outcome); };
  });
}

EtcdSessionStore::Counters EtcdSessionStore::counters() const { return batcher_->counters(); }

}  // namespace kvod::store
