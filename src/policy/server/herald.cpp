#include "policy/server/herald.h"

#include <algorithm>
#include <utility>

namespace kvod::policy {
namespace {

// News waits a moment, because most new streams turn out to be short patches that nobody else needs
// to hear of.
constexpr Seconds kNewsDelay = 0.25;
constexpr Seconds kShortestAnnounced = 60;
// A merge depends only roughly on how many share a stream.
constexpr std::uint32_t kCrowdSteps = 4;

// Whether two counts are further apart than one part in `parts` of `whole`.
bool differ(std::uint32_t one, std::uint32_t other, std::uint32_t whole, std::uint32_t parts) {
  return std::uint64_t{std::max(one, other) - std::min(one, other)} * parts > whole;
}

}  // namespace

void Herald::greet(AccessId node, const Load& load) {
  owed_load_[node] = true;
  effects_.send(node, load);
}

void Herald::forget(AccessId node) {
  owed_load_.erase(node);
  for (auto& [title, watchers] : watchers_) {
    std::erase_if(watchers, [&](const Watcher& watcher) { return watcher.node == node; });
  }
}

void Herald::owe_load(AccessId node) {
  if (const auto found = owed_load_.find(node); found != owed_load_.end()) found->second = true;
}

void Herald::tell(const Load& load) {
  constexpr std::uint32_t kLoadSteps = 50;
  const bool news = load.starved != told_.starved ||
                    differ(load.reserved, told_.reserved, load.capacity, kLoadSteps);
  if (news) told_ = load;
  for (auto& [node, owed] : owed_load_) {
    if (std::exchange(owed, false) || news) effects_.send(node, load);
  }
}

void Herald::watch(AccessId node, const Watch& watch, const absl::btree_set<StreamId>* running) {
  std::vector<Watcher>& watchers = watchers_[watch.title];
  Bands added = watch.bands;
  if (const auto old = std::ranges::find(watchers, node, &Watcher::node); old != watchers.end()) {
    // A new origin means that the clocks have drifted, so all must be told again.
    if (old->bands.origin == added.origin) added.mask &= ~old->bands.mask;
    watchers.erase(old);
  }
  if (watch.bands.mask != 0) watchers.push_back({node, watch.bands});
  if (watchers.empty()) watchers_.erase(watch.title);
  if (added.mask == 0 || running == nullptr) return;
  for (const StreamId id : *running) {
    const StreamNews& news = streams_.at(id).announced;
    if (news.subscribers > 0 && added.holds(news.phase)) effects_.send(node, news);
  }
}

std::size_t Herald::bookkeeping() const {
  std::size_t bytes = 0;
  for (const auto& [title, watchers] : watchers_) bytes += watchers.capacity() * sizeof(Watcher);
  return bytes;
}

void Herald::changed(Seconds now, StreamId id, Stream& stream) {
  if (!std::exchange(stream.unannounced, true)) unannounced_.push_back(id);
  next_news_ = std::min(next_news_, now + kNewsDelay);
}

void Herald::advance(Seconds now) {
  if (now < next_news_) return;
  next_news_ = kForever;
  for (const StreamId id : std::exchange(unannounced_, {})) {
    if (const auto found = streams_.find(id); found != streams_.end()) {
      announce(now, found->second);
    }
  }
}

void Herald::announce(Seconds now, Stream& stream) {
  stream.unannounced = false;
  StreamNews news = stream.news;
  const StreamNews old = stream.announced;
  const Seconds from = std::max(news.span.from, now + news.phase);
  if (news.phase == kParked || news.span.until < from + kShortestAnnounced) news.subscribers = 0;
  const bool changed =
      differ(news.subscribers, old.subscribers, old.subscribers, kCrowdSteps) ||
      (news.subscribers > 0 && (news.phase != old.phase || news.span.until != old.span.until ||
                                news.span.from > std::max(old.span.from, now + old.phase)));
  if (!changed) return;
  stream.announced = news;
  const auto watchers = watchers_.find(stream.title);
  if (watchers == watchers_.end()) return;
  for (const auto& [node, bands] : watchers->second) {
    if ((old.subscribers > 0 && bands.holds(old.phase)) ||
        (news.subscribers > 0 && bands.holds(news.phase))) {
      effects_.send(node, news);
    }
  }
}

}  // namespace kvod::policy
