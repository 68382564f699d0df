#include "service/store/sessions/etcd_session_store.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/batch_writer.h"
#include "service/store/sessions/households.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// etcd's cost is mostly for each transaction, so a node waits between batches, and the longer the
// more it has to save.
constexpr Duration kBatchEvery = 50ms;
constexpr Duration kWaitForEachKey = 1ms;
constexpr Duration kBusyBatchEvery = 100ms;
// Small, so that even with every node's batch full, each is answered before its boxes ask again.
constexpr std::size_t kBatchKeys = 128;
constexpr std::size_t kMaxWaiting = 20'000;
constexpr Duration kBoxAsksAgain = 500ms;
constexpr Duration kPatience = 3s;

static_assert(kBatchKeys < kMaxOperations);

std::vector<Json> overwrite(const std::string& key, const std::string& /*before*/,
                            const std::string& after) {
  return {put(key, after)};
}

template <typename Record>
Record read_or_new(Record (*decode)(std::string_view), const std::string& value) {
  return value.empty() ? Record{} : decode(value);
}

constexpr BatchWriter::Kind kViewing{[](std::string_view value) { decode_viewing(value); },
                                     overwrite};
constexpr BatchWriter::Kind kRecord{[](std::string_view value) { decode_report(value); },
                                    overwrite};
constexpr BatchWriter::Kind kHousehold{
    [](std::string_view value) { decode_household(value); },
    [](const std::string& key, const std::string& before, const std::string& after) {
      return write_household(SubscriberId{keys::id_in(key)}, read_or_new(decode_household, before),
                             read_or_new(decode_household, after));
    }};

// Makes a change to a record into a change to its value. A record that holds nothing has none.
template <typename Record, typename Change>
BatchWriter::Change edit(Record (*decode)(std::string_view), Change change) {
  return [decode, change = std::move(change)](std::string& value) {
    const Record before = read_or_new(decode, value);
    Record after = before;
    BatchWriter::Answer answer = change(after);
    if (after != before) value = after == Record{} ? "" : encode(after);
    return answer;
  };
}

// A session that was paused or cut off must not bring back what has been erased since it began.
BatchWriter::Bar if_forgotten(SubscriberId subscriber, Date began, BatchWriter::Answer answer) {
  return {keys::forgotten(subscriber, began), keys::forgotten(subscriber, Date::max()),
          std::move(answer)};
}

}  // namespace

class EtcdSessionStore::Batcher {
 public:
  Batcher(const StoreConfig& config, Post post)
      : post_(std::move(post)),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

  enum class Lane : std::uint8_t { kWrites, kResumes };

  void submit(std::string key, BatchWriter::Kind kind, std::string anchor,
              BatchWriter::Request request, Lane lane = Lane::kWrites) {
    const std::scoped_lock lock(mutex_);
    Queue& waiting = lane == Lane::kResumes ? resumes_ : writes_;
    if (waiting.size() >= kMaxWaiting) drop_oldest(waiting);
    waiting.push_back({std::move(key), kind, std::move(anchor), std::move(request), Clock::now()});
    if (waiting.size() == 1) arrived_.notify_one();
  }

  Counters counters() {
    const std::scoped_lock lock(mutex_);
    return counters_;
  }

 private:
  struct Request {
    std::string key;
    BatchWriter::Kind kind;
    std::string anchor;
    BatchWriter::Request request;
    Time arrived;
  };
  using Queue = std::deque<Request>;

  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, kPatience, stop);
    BatchWriter writer(client);
    BatchWriter::Batch batch;
    bool failing = false;
    while (fill(batch, stop)) {
      const Time next = Clock::now() + std::min(kBatchEvery + std::ssize(batch) * kWaitForEachKey,
                                                kBusyBatchEvery);
      const bool full = batch.size() == kBatchKeys;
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
  // would keep the store overloaded for good. A viewer waits for a resume, and not for a save, so
  // resumes have first call on half of a batch.
  bool fill(BatchWriter::Batch& batch, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, stop,
                  [&] { return !batch.empty() || !writes_.empty() || !resumes_.empty(); });
    take_newest(resumes_, batch, std::min(kBatchKeys, batch.size() + kBatchKeys / 2));
    take_newest(writes_, batch, kBatchKeys);
    take_newest(resumes_, batch, kBatchKeys);
    const Time stale = Clock::now() - kBoxAsksAgain;
    for (Queue* waiting : {&writes_, &resumes_}) {
      while (!waiting->empty() && waiting->front().arrived < stale) drop_oldest(*waiting);
    }
    ++counters_.batches;
    return !stop.stop_requested();
  }

  // A key's writes stay in their order, and its resumes come after them.
  void take_newest(Queue& waiting, BatchWriter::Batch& batch, std::size_t most_keys) {
    for (; !waiting.empty() && batch.size() < most_keys; waiting.pop_back()) {
      Request& newest = waiting.back();
      BatchWriter::Requests& requests = batch[newest.key];
      requests.kind = newest.kind;
      requests.anchor = std::move(newest.anchor);
      requests.queue.insert(&waiting == &resumes_ ? requests.queue.end() : requests.queue.begin(),
                            std::move(newest.request));
    }
  }

  void drop_oldest(Queue& waiting) {
    waiting.pop_front();
    ++counters_.dropped;
  }

  void deliver(std::vector<BatchWriter::Answer> answers) {
    if (answers.empty()) return;
    post_([alive = std::weak_ptr(alive_), answers = std::move(answers)](Time now) {
      for (const BatchWriter::Answer& answer : answers) {
        if (!alive.expired()) answer(now);
      }
    });
  }

  void abandon(BatchWriter::Batch& batch) {
    const std::scoped_lock lock(mutex_);
    ++counters_.failed_batches;
    for (const auto& [key, requests] : batch) counters_.dropped += requests.queue.size();
    batch.clear();
  }

  Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Queue writes_;
  Queue resumes_;
  Counters counters_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

EtcdSessionStore::EtcdSessionStore(const StoreConfig& config, Post post, AnchorOf anchor_of,
                                   StopListFollower::Memory memory)
    : anchor_of_(std::move(anchor_of)),
      stop_list_(config, post, std::move(memory)),
      lister_(config, post),
      clock_(config),
      batcher_(std::make_unique<Batcher>(config, std::move(post))) {}

EtcdSessionStore::~EtcdSessionStore() = default;

void EtcdSessionStore::recall(Viewing viewing, std::uint8_t screen,
                              std::function<void(Time, const Recalled&)> done) {
  // A restore may have brought back what was erased, and not yet have erased it again.
  const auto orders = stop_list().orders.find(viewing.subscriber);
  const std::optional<Date> forgotten =
      orders == stop_list().orders.end() ? std::nullopt : orders->second.forgotten;
  const auto recall = [screen, forgotten, done = std::move(done)](ViewingRecord& stored) {
    ViewingRecord record = stored;
    if (forgotten) record.forget(*forgotten);
    return [done, recalled = record.recall(screen)](Time now) { done(now, recalled); };
  };
  batcher_->submit(keys::of(viewing), kViewing, anchor_of(viewing), {edit(decode_viewing, recall)},
                   Batcher::Lane::kResumes);
}

void EtcdSessionStore::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  const auto apply = [this, save, done](ViewingRecord& record) {
    const Date date = clock_.date(Clock::now()).value_or(date_now());
    return [done, outcome = record.save(save, date)](Time now) { done(now, outcome); };
  };
  const auto barred = [done](Time now) { done(now, SaveOutcome::kBarred); };
  batcher_->submit(
      keys::of(save.viewing), kViewing, anchor_of(save.viewing),
      {edit(decode_viewing, apply), if_forgotten(save.viewing.subscriber, save.began, barred)});
}

void EtcdSessionStore::report(const SessionReport& report, std::function<void(Time)> done) {
  BatchWriter::Answer half_done = [left = std::make_shared<int>(2),
                                   done = std::move(done)](Time now) {
    if (--*left == 0) done(now);
  };
  const auto merge = [=](SessionReport& record) {
    record.merge(report);
    return half_done;
  };
  const auto seat = [=, this](Household& household) {
    household.hear(report, clock_.date(Clock::now()).value_or(date_now()));
    return half_done;
  };
  const SubscriberId subscriber = report.name.subscriber;
  const std::optional<int> crowd = crowd_of(subscriber);
  const std::string anchor = crowd ? keys::crowd_present(*crowd) : "";
  const BatchWriter::Bar bar = if_forgotten(subscriber, report.name.began, half_done);
  batcher_->submit(keys::of(report.name), kRecord, anchor, {edit(decode_report, merge), bar});
  batcher_->submit(keys::household(subscriber), kHousehold, anchor,
                   {edit(decode_household, seat), bar});
}

EtcdSessionStore::Counters EtcdSessionStore::counters() const { return batcher_->counters(); }

}  // namespace kvod::store
