#include "service/store/bill.h"

#include <algorithm>
#include <utility>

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

void merge_session(std::vector<SessionReport>& sessions, const SessionReport& report) {
  const auto order = [](const SessionReport& one) {
    return std::pair(one.name.began, one.name.number);
  };
  // The first session may have only read the manifest, and then nobody reports it.
  if (sessions.empty()) sessions.push_back({.name = Bill::name_for(report)});
  // A report this late is of a session that has been added to the first.
  if (sessions.size() == Bill::kMostSessions && order(report) < order(sessions[1])) return;
  auto own = std::ranges::find(sessions, report.name, &SessionReport::name);
  if (own == sessions.end()) {
    const auto next =
        std::ranges::upper_bound(sessions.begin() + 1, sessions.end(), order(report), {}, order);
    own = sessions.insert(next, SessionReport{});
  }
  own->merge(report);
  if (sessions.size() <= Bill::kMostSessions) return;
  add_session(sessions[0], sessions[1]);
  sessions.erase(sessions.begin() + 1);
}

bool has_moved_on(const Bill& bill) {
  const std::optional<SessionReport>& issued = bill.issues.back().figures;
  return issued && *issued != bill.statement();
}

}  // namespace

bool is_finished(const SessionReport& total, Date now) {
  return total.end != SessionEnd::kNotYet || now >= total.date() + 3 * SessionReport::kEvery;
}

SessionName Bill::name_for(const SessionReport& report) {
  const Presence& presence = report.presence;
  if (!presence.goes_on_from) return report.name;
  return {report.name.subscriber, *presence.goes_on_from, presence.opened};
}

void Bill::merge(const SessionReport& report) {
  if (issues.empty() || issues.back().figures) return merge_session(sessions, report);
  SessionReport issued = statement();
  merge_session(sessions, report);
  if (statement() != issued) issues.back().figures = std::move(issued);
}

SessionReport Bill::total() const {
  if (sessions.empty()) return {};
  SessionReport sum = sessions.front();
  std::for_each(sessions.begin() + 1, sessions.end(),
                [&](const SessionReport& later) { add_session(sum, later); });
  return sum;
}

SessionReport Bill::statement() const {
  SessionReport stated = total();
  stated.received = stated.sent();
  stated.sent_by_stay.clear();
  stated.screens = 1;
  stated.moves = 0;
  stated.presence = {};
  if (stated.end == SessionEnd::kNotYet || stated.end == SessionEnd::kSuspended) {
    stated.end = SessionEnd::kLost;
  }
  return stated;
}

bool Bill::is_issued_in(std::uint32_t its_log) const {
  return !issues.empty() && log == its_log && !has_moved_on(*this);
}

// A restored record enters the new log only as it stands, and keeps its version if that is the
// same.
void Bill::issue(std::uint32_t its_log, std::uint64_t position) {
  const std::uint32_t version =
      issues.empty() ? 1 : issues.back().version + (has_moved_on(*this) ? 1 : 0);
  if (std::exchange(log, its_log) != its_log) issues.clear();
  if (issues.size() >= kMostIssues) issues.erase(issues.begin());
  issues.push_back({version, position});
}

std::optional<Bill::Issue> Bill::issue_at(std::uint32_t its_log, std::uint64_t position) const {
  const auto found = std::ranges::find(issues, position, &Issue::position);
  if (log != its_log || found == issues.end()) return std::nullopt;
  return Issue{found->version, position, found->figures ? *found->figures : statement()};
}

}  // namespace kvod::store
