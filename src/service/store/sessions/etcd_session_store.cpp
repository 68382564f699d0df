#include "service/store/sessions/etcd_session_store.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/backlog.h"
#include "service/store/sessions/households.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Lane = Backlog::Lane;

// etcd's cost is mostly for each round of Raft, so a node waits between batches, and longer if it
// has many keys. All nodes send on the same ticks of the store's clock, so that they share rounds.
constexpr Duration kBatchEvery = 50ms;
constexpr Duration kBusyBatchEvery = 100ms;
constexpr std::size_t kKeysWhenBusy = 20;
constexpr Duration kSlowBatch = 150ms;
constexpr Duration kPatience = 3s;

std::vector<Entry> overwrite(const std::string& key, const std::string& /*before*/,
                             const std::string& after) {
  return {{key, after}};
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
      return household_entries(SubscriberId{keys::id_in(key)},
                               read_or_new(decode_household, before),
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
  Batcher(const StoreConfig& config, const AgreedClock& clock, Post post)
      : clock_(clock),
        post_(std::move(post)),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

  void submit(std::string key, BatchWriter::Kind kind, std::string anchor,
              BatchWriter::Request request, Lane lane = Lane::kOthers) {
    const std::scoped_lock lock(mutex_);
    if (backlog_.empty()) arrived_.notify_one();
    backlog_.add(lane, {std::move(key), kind, std::move(anchor), std::move(request), Clock::now()});
  }

  Counters counters() {
    const std::scoped_lock lock(mutex_);
    Counters counters = counters_;
    counters.dropped += backlog_.dropped();
    return counters;
  }

 private:
  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, kPatience, stop);
    BatchWriter writer(client);
    BatchWriter::Batch batch;
    bool failing = false;
    auto store = Backlog::Store::kPrompt;
    while (fill(batch, store, stop)) {
      const Time began = Clock::now();
      const Time next = next_tick(batch.size() < kKeysWhenBusy ? kBatchEvery : kBusyBatchEvery);
      const bool full = batch.size() == Backlog::kBatchKeys;
      try {
        deliver(writer.commit(batch));
        // Most stale guesses are of a viewer who is just starting, and is waiting for this.
        // Once the next batch is due, they go with that.
        if (!batch.empty() && Clock::now() < next) deliver(writer.commit(batch));
        if (std::exchange(failing, false)) spdlog::info("store: saving again");
      } catch (const std::exception& error) {
        if (stop.stop_requested()) return;
        if (!std::exchange(failing, true)) spdlog::warn("store: not saving: {}", error.what());
        abandon(batch);
      }
      store = Clock::now() - began > kSlowBatch ? Backlog::Store::kSlow : Backlog::Store::kPrompt;
      if (!full) rest(stop, next - Clock::now());
    }
  }

  Time next_tick(Duration period) const {
    const Time now = Clock::now();
    const Duration date = clock_.date(now).value_or(Date{}).time_since_epoch();
    return now + period - date % period;
  }

  // Waits until there is work, and returns false when it is time to stop.
  bool fill(BatchWriter::Batch& batch, Backlog::Store store, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, stop, [&] { return !batch.empty() || !backlog_.empty(); });
    backlog_.fill(Clock::now(), store, batch);
    ++counters_.batches;
    return !stop.stop_requested();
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

  const AgreedClock& clock_;
  Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Backlog backlog_;
  Counters counters_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

EtcdSessionStore::EtcdSessionStore(const StoreConfig& config, Post post, AnchorOf anchor_of,
                                   StopListFollower::Memory memory)
    : anchor_of_(std::move(anchor_of)),
      stop_list_(config, post, std::move(memory)),
      lister_(config, post),
      clock_(config),
      batcher_(std::make_unique<Batcher>(config, clock_, std::move(post))) {}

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
                   Lane::kResumes);
}

void EtcdSessionStore::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  const std::optional<PendingSaves::Done> answer = pending_saves_.add(save, std::move(done));
  if (!answer) return;
  const auto apply = [this, save, answer](ViewingRecord& record) {
    const Date date = clock_.date(Clock::now()).value_or(date_now());
    return [answer, outcome = record.save(save, date)](Time now) { (*answer)(now, outcome); };
  };
  const auto barred = [answer](Time now) { (*answer)(now, SaveOutcome::kBarred); };
  batcher_->submit(
      keys::of(save.viewing), kViewing, anchor_of(save.viewing),
      {edit(decode_viewing, apply), if_forgotten(save.viewing.subscriber, save.began, barred)},
      save.is_relayed ? Lane::kRelayed : Lane::kOwed);
}

void EtcdSessionStore::report(const SessionReport& report, std::function<void(Time)> done) {
  BatchWriter::Answer half_done = [left = std::make_shared<int>(2),
                                   done = std::move(done)](Time now) {
    if (--*left == 0) done(now);
  };
  const auto merge = [=](Bill& bill) {
    bill.merge(report);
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
  // A closing save is answered only once its last report is stored.
  const Lane lane = report.is_final() ? Lane::kOwed : Lane::kOthers;
  batcher_->submit(keys::of(Bill::name_for(report)), kRecord, anchor,
                   {edit(decode_bill, merge), bar}, lane);
  batcher_->submit(keys::household(subscriber), kHousehold, anchor,
                   {edit(decode_household, seat), bar}, lane);
}

EtcdSessionStore::Counters EtcdSessionStore::counters() const { return batcher_->counters(); }

}  // namespace kvod::store
