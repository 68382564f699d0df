#include "service/sharing/server/announcer.h"

namespace kvod::sharing {
namespace {

// Most new streams turn out within this time to be patches, and most that lose their leader have a
// successor by then.
constexpr Duration kNewsDelay = std::chrono::milliseconds(500);
constexpr Seconds kShortestAnnounced = 5;

BlockSet led_by_others(const Stream& stream, AccessId node, Time now) {
  BlockSet blocks;
  for (const Subscriber& subscriber : stream.subscribers) {
    if (subscriber.node != node) blocks.insert(subscriber.leading);
  }
  return blocks & stream.coming(now);
}

}  // namespace

void Announcer::moved(Time now, AccessId node, const Position& position) {
  if (position.need != Phase::never()) {
    schedule_.for_each(position.title, Audience::least_of(position), Audience::most_of(position),
                       [&](const Stream& stream) { tell(now, stream, node); });
    return;
  }
  // A node forgets a title's streams with its last viewer.
  const Audience* audience = planner_.audience_of(position.title);
  if (audience != nullptr && audience->has(node)) return;
  schedule_.for_each(position.title, Phase::never(), Phase::already(), [&](const Stream& stream) {
    std::erase_if(records_[stream.id].told, [&](const Told& told) { return told.node == node; });
  });
}

void Announcer::changed(Time now, const Stream& stream) {
  if (!std::exchange(records_[stream.id].due, true)) agenda_.add(now + kNewsDelay, stream.id);
}

void Announcer::closing(const Stream& stream) {
  const auto record = records_.extract(stream.id);
  if (!record) return;
  for (const Told& told : record.mapped().told) {
    effects_.send(told.node, StreamNews{stream.title, stream.id, {}, stream.phase});
  }
}

void Announcer::forget(AccessId node) {
  for (auto& [id, record] : records_) {
    std::erase_if(record.told, [&](const Told& told) { return told.node == node; });
  }
}

void Announcer::advance(Time now) {
  while (agenda_.next() <= now) {
    const Stream* stream = schedule_.find(agenda_.take());
    if (stream == nullptr) continue;
    records_[stream->id].due = false;
    Audience* audience = planner_.audience_of(stream->title);
    if (audience == nullptr) continue;
    for (const auto& [node, members] : audience->nodes()) {
      const bool knows = std::ranges::count(records_[stream->id].told, node, &Told::node) > 0;
      if (knows || audience->could_use(members, stream->phase)) tell(now, *stream, node);
    }
  }
}

void Announcer::tell(Time now, const Stream& stream, AccessId node) {
  if (stream.unicast || stream.fills) return;
  const BlockSet blocks = led_by_others(stream, node, now);
  std::vector<Told>& all = records_[stream.id].told;
  const auto told = std::ranges::find(all, node, &Told::node);
  if (told == all.end()) {
    if (blocks.size() * stream.timeline.block_length() < kShortestAnnounced) return;
    all.push_back({node, blocks});
  } else {
    const bool same = (std::exchange(told->blocks, blocks) & stream.coming(now)) == blocks;
    if (blocks.empty()) all.erase(told);
    if (same && !blocks.empty()) return;
  }
  effects_.send(node, StreamNews{stream.title, stream.id, blocks, stream.phase});
}

}  // namespace kvod::sharing
