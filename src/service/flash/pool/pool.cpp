#include "service/flash/pool/pool.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "service/flash/pool/stored_popularity.h"
#include "service/flash/stock.h"

namespace kvod::flash {
namespace {

constexpr Duration kPatience = std::chrono::seconds(2);
// In each round the nodes add theirs in turn, and then all read the sum, and then all follow it.
constexpr Seconds kRound = Stock::kFollowEvery;
constexpr Seconds kAddsUntil = 0.6 * kRound;
constexpr Seconds kReadsAt = 0.75 * kRound;
constexpr int kTurns = 16;

Seconds today() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

// False if it is told to stop first.
bool await(const std::stop_token& stop, Seconds date) {
  store::rest(stop, to_duration(std::clamp(date - today(), 0.0, kRound)));
  return !stop.stop_requested();
}

template <typename Work>
bool attempt(const Work& work) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    spdlog::debug("store: viewings are not pooled: {}", error.what());
    return false;
  }
}

}  // namespace

Pool::Pool(const store::StoreConfig& config, AccessId node, Heard heard)
    : thread_(std::bind_front(&Pool::run, this), config, node, std::move(heard)) {}

void Pool::add(const Viewings& viewings) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, times] : viewings) unpooled_[id] += times;
}

void Pool::run(const std::stop_token& stop, const store::StoreConfig& config, AccessId node,
               const Heard& heard) {
  StoredPopularity stored(config, kPatience, stop);
  std::shared_ptr<const Popularity> known;
  for (Seconds since_added = 0;; since_added += kRound) {
    const Seconds round = kRound * std::floor(today() / kRound + 0.01);
    if (!await(stop, round + kAddsUntil * (raw(node) % kTurns) / kTurns)) return;
    if (known && since_added >= known->period()) {
      since_added = 0;
      std::unique_lock lock(mutex_);
      const Viewings mine = std::exchange(unpooled_, {});
      lock.unlock();
      const auto change = [&](Popularity& popularity) { popularity.add(today(), mine); };
      if (!mine.empty() && !attempt([&] { stored.amend(change); })) add(mine);
    }
    if (!await(stop, round + kReadsAt)) return;
    attempt([&] { known = stored.read(); });
    if (!await(stop, round + kRound)) return;
    if (known) heard(known);
  }
}

}  // namespace kvod::flash
