#include "protocol/transport/lane/heard_groups.h"

#include <algorithm>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLastTrain = 20ms;  // of a group that has ended may still be in the queue

}  // namespace

void HeardGroups::join(std::shared_ptr<const GroupLoad> group) {
  std::erase_if(heard_, [&](const Heard& heard) { return heard.group == group; });
  heard_.push_back({std::move(group)});
}

void HeardGroups::leave(Time now, const GroupLoad& group) {
  for (Heard& heard : heard_) {
    if (heard.group.get() == &group) heard.left_at = std::min(heard.left_at, now);
  }
}

void HeardGroups::share(Time now) { shared_until_ = now + kLeaving; }

std::size_t HeardGroups::forget_silent(Time now) {
  std::size_t ended = 0;
  std::erase_if(heard_, [&](const Heard& heard) {
    if (heard.group->bytes_per_s > 0) return heard.left_at <= now - kLeaving;
    if (heard.left_at > now - kLastTrain) return false;
    ended += heard.group->trains(now);
    return true;
  });
  return ended;
}

int HeardGroups::room(Time now) {
  forget_silent(now);
  return static_cast<int>(most_ - std::min(most_, count(now)));
}

// What another node is taken to send to a box that has just come from it.
std::size_t HeardGroups::foreign(Time now) const {
  return now < shared_until_ ? std::max<std::size_t>(1, (most_ + 1) / 2) : 0;
}

std::size_t HeardGroups::count(Time now) const { return heard_.size() + foreign(now); }

std::size_t HeardGroups::trains(Time now) const {
  std::size_t trains = foreign(now);
  for (const Heard& heard : heard_) trains += heard.group->trains(now);
  return trains;
}

double HeardGroups::load(Time now, double title_bytes, Left left) const {
  double load = static_cast<double>(foreign(now)) * title_bytes;
  for (const Heard& heard : heard_) {
    if (left == Left::kFlowing || heard.left_at == kNever) load += heard.group->bytes_per_s;
  }
  return load;
}

}  // namespace kvod::transport
