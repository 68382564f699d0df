#include "service/store/sessions/batcher.h"

#include <spdlog/spdlog.h>

#include "service/store/sessions/dispatcher.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// etcd's cost is mostly for each round of Raft, so a node waits between batches, and longer if it
// has many keys. All nodes send on the same ticks of the store's clock, so that they share rounds.
// Its keys for all groups count, or each group would cost as many rounds as a lone one.
constexpr Duration kBatchEvery = 50ms;
constexpr Duration kBusyBatchEvery = 100ms;
constexpr std::size_t kKeysWhenBusy = 20;
constexpr Duration kSlowBatch = 150ms;
constexpr Duration kPatience = 3s;

}  // namespace

Batcher::Batcher(const StoreConfig& config, const AgreedClock& clock, Dispatcher& dispatcher,
                 Post post)
    : group_(config.group),
      clock_(clock),
      dispatcher_(dispatcher),
      post_(std::move(post)),
      thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

void Batcher::submit(Backlog::Lane lane, Backlog::Request request) {
  const std::scoped_lock lock(mutex_);
  if (backlog_.empty()) arrived_.notify_one();
  backlog_.add(lane, std::move(request));
}

BatchCounters Batcher::counters() {
  const std::scoped_lock lock(mutex_);
  BatchCounters counters = counters_;
  counters.dropped += backlog_.dropped();
  return counters;
}

void Batcher::run(const StoreConfig& config, const std::stop_token& stop) {
  Client client(config, kPatience, stop);
  BatchWriter writer(client);
  BatchWriter::Batch batch;
  const std::string name = group_ == 0 ? "store" : fmt::format("store group {}", group_);
  bool failing = false;
  auto store = Backlog::Store::kPrompt;
  while (fill(batch, store, stop)) {
    const Time began = Clock::now();
    const std::size_t groups = std::max<std::size_t>(config.count_groups(), 2) - 1;  // for viewers
    const Time next =
        next_tick(batch.size() * groups < kKeysWhenBusy ? kBatchEvery : kBusyBatchEvery, groups);
    const bool full = batch.size() == Backlog::kBatchKeys;
    try {
      commit(client, writer, batch);
      // Most stale guesses are of a viewer who is just starting, and is waiting for this.
      // Once the next batch is due, they go with that.
      if (!batch.empty() && Clock::now() < next) commit(client, writer, batch);
      if (std::exchange(failing, false)) spdlog::info("{}: saving again", name);
    } catch (const std::exception& error) {
      if (stop.stop_requested()) return;
      if (!std::exchange(failing, true)) spdlog::warn("{}: not saving: {}", name, error.what());
      abandon(batch);
    }
    store = Clock::now() - began > kSlowBatch ? Backlog::Store::kSlow : Backlog::Store::kPrompt;
    if (!full) rest(stop, next - Clock::now());
  }
}

void Batcher::commit(Client& client, BatchWriter& writer, BatchWriter::Batch& batch) {
  Deed deed = dispatcher_.map().deed_of(group_);
  give_back_unserved(deed, batch);
  if (batch.empty()) return;
  client.hold(std::move(deed));
  try {
    deliver(writer.commit(batch));
  } catch (const Moved& moved) {
    dispatcher_.hear(moved.deed);
  }
}

void Batcher::give_back_unserved(const Deed& deed, BatchWriter::Batch& batch) {
  if (deed.held().all() && !deed.departure) return;
  for (auto next = batch.begin(); next != batch.end();) {
    auto& [key, requests] = *next;
    if (deed.serves_key(key)) {
      ++next;
      continue;
    }
    // This lane keeps a key's requests in their order.
    for (BatchWriter::Request& request : requests.queue) {
      dispatcher_.submit(slice_of_key(key).value(), Backlog::Lane::kOwed,
                         {key, requests.kind, requests.anchor, std::move(request), Clock::now()});
    }
    next = batch.erase(next);
  }
}

// Each group has its own part of the period, as their members may share machines.
Time Batcher::next_tick(Duration period, std::size_t groups) const {
  const Time now = Clock::now();
  const Duration date = clock_.date(now).value_or(Date{}).time_since_epoch();
  const Duration shift = kBusyBatchEvery * group_ / static_cast<std::int64_t>(groups);
  return now + period - (date + shift) % period;
}

// Waits until there is work, and returns false when it is time to stop.
bool Batcher::fill(BatchWriter::Batch& batch, Backlog::Store store, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  arrived_.wait(lock, stop, [&] { return !batch.empty() || !backlog_.empty(); });
  backlog_.fill(Clock::now(), store, batch);
  ++counters_.batches;
  return !stop.stop_requested();
}

void Batcher::deliver(std::vector<BatchWriter::Answer> answers) {
  if (answers.empty()) return;
  post_([alive = std::weak_ptr(alive_), answers = std::move(answers)](Time now) {
    for (const BatchWriter::Answer& answer : answers) {
      if (!alive.expired()) answer(now);
    }
  });
}

void Batcher::abandon(BatchWriter::Batch& batch) {
  const std::scoped_lock lock(mutex_);
  ++counters_.failed_batches;
  for (const auto& [key, requests] : batch) counters_.dropped += requests.queue.size();
  batch.clear();
}

}  // namespace kvod::store
