#include "policy/server/admission.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvod::policy {
namespace {

constexpr Seconds kLoadEvery = 2.0;
// Nodes repeat a denied control five times a second, so this long a silence means that none waits.
constexpr Seconds kControlPatience = 1.0;

}  // namespace

std::optional<Denied::Reason> Admission::admit(Seconds now, const Subscribe& ask,
                                               const Stream* replaced) {
  if (const auto title = titles_.find(ask.title); title != titles_.end()) {
    keep_room_for(ask.title, title->second.size());
  }
  const auto shortage = shortage_for(now, ask, replaced);
  if (shortage) {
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
  extra_room_ = 0;
  for (const auto& [title, streams] : titles_) keep_room_for(title, streams.size());
}

Load Admission::load() const {
  return {static_cast<std::uint32_t>(reserved()), static_cast<std::uint32_t>(capacity_.whole),
          starved_};
}

std::size_t Admission::reserved() const {
  return streams_.size() - std::min(turn_takers_, streams_.size());
}

std::optional<Denied::Reason> Admission::shortage_for(Seconds now, const Subscribe& ask,
                                                      const Stream* replaced) const {
  const bool swaps = replaced != nullptr && replaced->subscribers.size() == 1;
  if (!swaps && reserved() >= limit_for(now, ask.priority)) return Denied::Reason::kFull;
  // A picture that has stopped after a scan cannot wait for a quiet moment.
  const bool urgent = swaps && replaced->scan;
  if (!urgent && now + ask.phase - ask.span.from > kLateJoin &&
      !debt_.bearable(now, reserved(), ask.priority)) {
    return Denied::Reason::kBusy;
  }
  return std::nullopt;
}

std::size_t Admission::limit_for(Seconds now, Priority priority) const {
  if (priority <= Priority::kReboot) return capacity_.whole;
  const bool control = priority <= Priority::kControl;
  if (!control && now < control_denied_at_ + kControlPatience) return 0;
  const std::size_t limit = control ? capacity_.unharmed : capacity_.for_newcomers;
  return limit - std::min(limit, extra_room_);
}

// The usual room assumes that a dead server's load spreads over all the others. A title's spreads
// over its other holders alone, and each of them runs about as many of its streams as this one.
void Admission::keep_room_for(TitleId title, std::size_t streams) {
  const std::size_t usual = capacity_.whole - capacity_.unharmed;
  if (streams <= usual) return;
  const std::size_t copies = effects_.copies_of(title);
  const std::size_t share = copies > 1 ? streams / (copies - 1) : 0;
  if (share > usual) extra_room_ = std::max(extra_room_, share - usual);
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
  constexpr std::size_t kSmallServer = 100;
  if (capacity_.whole <= kSmallServer) return;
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
      std::min(static_cast<std::size_t>(least_idle), (capacity_.whole - kSmallServer) / 4);
}

}  // namespace kvod::policy
