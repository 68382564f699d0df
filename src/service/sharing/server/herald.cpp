#include "service/sharing/server/herald.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::sharing {
namespace {

constexpr Seconds kNewsDelay = 0.25;
// Most new streams turn out within this time to be short patches that nobody else needs to hear of.
constexpr Seconds kProbation = 0.75;
constexpr Seconds kShortestAnnounced = 60;

// A merge depends only roughly on how many share a stream, and on how long it is going to wait.
bool worth_telling(const StreamNews& news, const StreamNews& old, Seconds now) {
  constexpr Seconds kShortWait = 5;
  const auto [fewer, more] = std::minmax(news.subscribers, old.subscribers);
  return more > 0 &&
         (more >= 2 * fewer || news.phase != old.phase || news.span.until != old.span.until ||
          news.span.from > std::max(old.span.from, now + old.phase) + kShortWait);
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

void Herald::owe_load_to_next_in_turn() {
  if (owed_load_.empty()) return;
  const auto next = owed_load_.upper_bound(last_in_turn_);
  last_in_turn_ = (next == owed_load_.end() ? owed_load_.begin() : next)->first;
  owe_load(last_in_turn_);
}

void Herald::tell(const Load& load) {
  constexpr double kSmallChange = 0.02;
  const bool news = load.starved != told_.starved ||
                    std::abs(1.0 * load.reserved - told_.reserved) > kSmallChange * load.capacity;
  if (news) told_ = load;
  for (auto& [node, owed] : owed_load_) {
    if (std::exchange(owed, false) || news) effects_.send(node, load);
  }
}

void Herald::watch(AccessId node, const Watch& watch) {
  std::vector<Watcher>& watchers = watchers_[watch.title];
  Bands added = watch.bands;
  if (const auto old = std::ranges::find(watchers, node, &Watcher::node); old != watchers.end()) {
    // A new origin means that the clocks have drifted, so all must be told again.
    if (old->bands.origin == added.origin) added.mask &= ~old->bands.mask;
    watchers.erase(old);
  }
  if (watch.bands.mask != 0) watchers.push_back({node, watch.bands});
  if (watchers.empty()) watchers_.erase(watch.title);
  const auto title = titles_.find(watch.title);
  if (added.mask == 0 || title == titles_.end()) return;
  for (const StreamId id : title->second) {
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
  stream.opened_at = std::min(stream.opened_at, now);
  if (!std::exchange(stream.unannounced, true)) unannounced_.push_back(id);
  next_news_ = std::min(next_news_, now + kNewsDelay);
}

void Herald::advance(Seconds now) {
  if (now < next_news_) return;
  next_news_ = kForever;
  for (const StreamId id : std::exchange(unannounced_, {})) {
    const auto found = streams_.find(id);
    if (found == streams_.end()) continue;
    if (Stream& stream = found->second; now >= stream.opened_at + kProbation) {
      announce(now, stream);
    } else {
      unannounced_.push_back(id);
      next_news_ = now + kNewsDelay;
    }
  }
}

void Herald::announce(Seconds now, Stream& stream) {
  stream.unannounced = false;
  StreamNews news = stream.news;
  const StreamNews old = stream.announced;
  const Seconds from = std::max(news.span.from, now + news.phase);
  if (news.phase == kParked || news.span.until < from + kShortestAnnounced) news.subscribers = 0;
  if (!worth_telling(news, old, now)) return;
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

}  // namespace kvod::sharing
