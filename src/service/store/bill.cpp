#include "service/store/bill.h"

#include <algorithm>

namespace kvod::store {
namespace {

template <typename Figure>
void add_if_known(std::optional<Figure>& sum, const std::optional<Figure>& more) {
  if (more) sum = sum.value_or(Figure{}) + *more;
}

// A goodbye ends a viewing, though another gateway had just opened a later session.
void add_session(SessionReport& sum, const SessionReport& later) {
  const std::chrono::milliseconds sent = sum.sent() + later.sent();
  const std::optional watched = sum.watched;
  const std::optional stalls = sum.stalls;
  const std::uint32_t gap_frames = sum.gap_frames + later.gap_frames;
  const SessionEnd end = sum.end == SessionEnd::kQuit ? sum.end : later.end;
  const std::chrono::milliseconds age = std::max(sum.date(), later.date()) - sum.name.began;
  const SessionName name = sum.name;
  sum.merge(later);
  sum.name = name;
  sum.age = age;
  sum.end = end;
  sum.gap_frames = gap_frames;
  sum.sent_by_stay.clear();
  sum.received = sent;
  add_if_known(sum.watched = watched, later.watched);
  add_if_known(sum.stalls = stalls, later.stalls);
  // Gateways that are out of touch may both count the same seconds.
  if (watched && later.watched) {
    const std::chrono::milliseconds most = later.name.began - name.began + *later.watched;
    sum.watched = std::min(*watched + *later.watched, std::max(*watched, most));
  }
}

}  // namespace

SessionName Bill::name_for(const SessionReport& report) {
  const Presence& presence = report.presence;
  if (!presence.goes_on_from) return report.name;
  return {report.name.subscriber, *presence.goes_on_from, presence.opened};
}

void Bill::merge(const SessionReport& report) {
  const auto order = [](const SessionReport& one) {
    return std::pair(one.name.began, one.name.number);
  };
  // The first session may have only read the manifest, and then nobody reports it.
  if (sessions.empty()) sessions.push_back({.name = name_for(report)});
  // A report this late is of a session that has been added to the first.
  if (sessions.size() == kMostSessions && order(report) < order(sessions[1])) return;
  auto own = std::ranges::find(sessions, report.name, &SessionReport::name);
  if (own == sessions.end()) {
    const auto next =
        std::ranges::upper_bound(sessions.begin() + 1, sessions.end(), order(report), {}, order);
    own = sessions.insert(next, SessionReport{});
  }
  own->merge(report);
  if (sessions.size() <= kMostSessions) return;
  add_session(sessions[0], sessions[1]);
  sessions.erase(sessions.begin() + 1);
}

SessionReport Bill::total() const {
  if (sessions.empty()) return {};
  SessionReport sum = sessions.front();
  std::for_each(sessions.begin() + 1, sessions.end(),
                [&](const SessionReport& later) { add_session(sum, later); });
  return sum;
}

}  // namespace kvod::store
