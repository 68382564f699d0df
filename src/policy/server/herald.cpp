#include "policy/server/herald.h"

#include <algorithm>
#include <utility>

namespace kvod::policy {
namespace {

// News waits a moment, because most new streams turn out to be short patches that nobody else needs
// to hear of.
constexpr Seconds kNewsDelay = 0.25;
constexpr Seconds kShortestAnnounced = 60;

}  // namespace

void Herald::watch(AccessId node, const Watch& watch) {
  std::vector<AccessId>& watchers = watchers_[watch.title];
  std::erase(watchers, node);
  if (watch.on) watchers.push_back(node);
}

void Herald::forget(AccessId node) {
  for (auto& [title, watchers] : watchers_) std::erase(watchers, node);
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
  const StreamNews& old = stream.announced;
  const Seconds from = std::max(news.span.from, now + news.phase);
  if (news.phase == kParked || news.span.until < from + kShortestAnnounced) news.subscribers = 0;
  const bool changed =
      news.subscribers != old.subscribers ||
      (news.subscribers > 0 && (news.phase != old.phase || news.span.until != old.span.until ||
                                news.span.from > std::max(old.span.from, now + old.phase)));
  if (!changed) return;
  stream.announced = news;
  for (const AccessId watcher : watchers_[stream.title]) effects_.send(watcher, news);
}

}  // namespace kvod::policy
