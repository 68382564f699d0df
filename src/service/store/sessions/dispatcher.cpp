#include "service/store/sessions/dispatcher.h"

#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

constexpr std::size_t kMostUnrouted = 20'000;
constexpr Duration kUnroutedFor = std::chrono::seconds(3);  // by then its sender has asked again

}  // namespace

Dispatcher::Dispatcher(StoreConfig config, const AgreedClock& clock, Post post)
    : config_(std::move(config)),
      clock_(clock),
      post_(std::move(post)),
      map_(config_.count_groups()) {}

// A batcher that is ending may still give requests back.
Dispatcher::~Dispatcher() {
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
  }
  batchers_.clear();
}

void Dispatcher::submit(int slice, Backlog::Lane lane, Backlog::Request request) {
  const std::scoped_lock lock(mutex_);
  route({slice, lane, std::move(request)});
}

void Dispatcher::hear(const Deed& deed) {
  const std::scoped_lock lock(mutex_);
  map_.hear(deed);
  for (Waiting& waiting : std::exchange(unrouted_, {})) route(std::move(waiting));
}

void Dispatcher::route(Waiting waiting) {
  if (is_closing_) return;
  if (const std::optional<std::uint32_t> group = map_.group_of(waiting.slice)) {
    // The catalog is in group 0, so another group's own mark says whether it has lost places.
    std::string& anchor = waiting.request.anchor;
    if (*group != 0 && anchor.starts_with(keys::kDirectory)) anchor = keys::kWhole;
    if (*group == 0 && anchor == keys::kWhole) anchor.clear();
    auto batcher = batchers_.find(*group);
    if (batcher == batchers_.end()) {
      batcher = batchers_.try_emplace(*group, config_.of_group(*group), clock_, *this, post_).first;
    }
    return batcher->second.submit(waiting.lane, std::move(waiting.request));
  }
  const Time too_old = std::chrono::steady_clock::now() - kUnroutedFor;
  unrouted_.push_back(std::move(waiting));
  for (; !unrouted_.empty() &&
         (unrouted_.size() > kMostUnrouted || unrouted_.front().request.arrived < too_old);
       unrouted_.pop_front()) {
    ++dropped_;
  }
}

BatchCounters Dispatcher::counters() {
  const std::scoped_lock lock(mutex_);
  BatchCounters all{.dropped = dropped_};
  for (auto& [group, batcher] : batchers_) {
    const BatchCounters its = batcher.counters();
    all.batches += its.batches;
    all.failed_batches += its.failed_batches;
    all.dropped += its.dropped;
  }
  return all;
}

}  // namespace kvod::store
