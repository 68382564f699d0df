#include "service/sharing/server/admission.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvod::sharing {
namespace {

constexpr Seconds kLoadEvery = 2.0;
// Nodes repeat a denied control five times a second, so this long a silence means that none waits.
constexpr Seconds kControlPatience = 1.0;

}  // namespace

std::optional<Denied::Reason> Admission::admit(Seconds now, const Subscribe& ask,
                                               const Stream* replaced) {
  if (const auto title = titles_.find(ask.title); title != titles_.end()) {
    capacity_.note_title(title->second.size(), effects_.copies_of(ask.title));
  }
  const auto shortage = shortage_for(now, ask, replaced);
  if (shortage) {
    if (shortage == Denied::Reason::kFull) capacity_.turn_away(now, ask.priority);
    note_waiting(now, ask.priority);
  } else {
    debt_.add(now, reserved(), now + ask.phase - ask.span.from);
  }
  return shortage;
}

void Admission::review(Seconds now) {
  next_load_ = now + kLoadEvery;
  starved_ = now < control_denied_at_ + kControlPatience;
  count_turn_takers(now);
  capacity_.forget_titles();
  for (const auto& [title, streams] : titles_) {
    capacity_.note_title(streams.size(), effects_.copies_of(title));
  }
}

Load Admission::load() const {
  return {static_cast<std::uint32_t>(reserved()), static_cast<std::uint32_t>(capacity_.whole()),
          starved_};
}

std::size_t Admission::reserved() const {
  return streams_.size() - std::min(turn_takers_, streams_.size());
}

std::optional<Denied::Reason> Admission::shortage_for(Seconds now, const Subscribe& ask,
                                                      const Stream* replaced) const {
  const bool swaps = replaced != nullptr && replaced->subscribers.size() == 1;
  if (!swaps && !has_room(now, ask.priority)) return Denied::Reason::kFull;
  // A picture that has stopped after a scan cannot wait for a quiet moment.
  const bool urgent = swaps && replaced->scan;
  if (!urgent && now + ask.phase - ask.span.from > kLateJoin &&
      !debt_.bearable(now, reserved(), ask.priority)) {
    return Denied::Reason::kBusy;
  }
  return std::nullopt;
}

bool Admission::has_room(Seconds now, Priority priority) const {
  if (priority > Priority::kControl && now < control_denied_at_ + kControlPatience) return false;
  return capacity_.has_room(now, reserved() + 1, priority);
}

void Admission::note_waiting(Seconds now, Priority priority) {
  if (priority > Priority::kOverdue) return;
  control_denied_at_ = now;
  if (!std::exchange(starved_, true)) next_load_ = now;
}

// A stream that waits for its next rider can share one reservation with a patch that will have
// ended by then. A merge can be called off, so only a server large enough to absorb that counts
// on it.
void Admission::count_turn_takers(Seconds now) {
  if (capacity_.whole() <= kSmallServer) return;
  std::vector<std::pair<Seconds, int>> changes;
  for (const auto& [id, stream] : streams_) {
    const StreamNews& news = stream.news;
    if (news.phase == kParked) continue;  // it may be wanted at any moment
    if (news.span.from - news.phase > now) changes.emplace_back(news.span.from - news.phase, 1);
    if (news.span.until < kForever) {
      changes.emplace_back(news.span.until - news.phase + kLoadEvery, -1);
    }
  }
  std::ranges::sort(changes);
  std::int64_t idle = std::ranges::count(changes, 1, &std::pair<Seconds, int>::second);
  std::int64_t least_idle = idle;
  for (const auto& [at, change] : changes) least_idle = std::min(least_idle, idle -= change);
  turn_takers_ =
      std::min(static_cast<std::size_t>(least_idle), (capacity_.whole() - kSmallServer) / 4);
}

}  // namespace kvod::sharing
