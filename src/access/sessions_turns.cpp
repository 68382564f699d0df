// The part of Sessions that makes starts take turns while the node is late.

#include "access/sessions.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalsYield = 30s;  // to what a viewer has asked for
constexpr Seconds kMostStalled = 4;       // further off, the box is playing something else

}  // namespace

// If not, the session has a place in the queue.
bool Sessions::may_start(Time now, Session& session) {
  if (starts_.empty() && strain_.next_start() <= now) {
    strain_.started(now);
    return true;
  }
  if (!std::exchange(session.queued, true)) {
    ++counters_["starts_rationed"];
    starts_.add(session.renewing ? now + kRenewalsYield : now, session.viewer);
  }
  return false;
}

void Sessions::start_queued(Time now) {
  while (!starts_.empty() && strain_.next_start() <= now) {
    const auto found = sessions_.find(starts_.take());
    if (found == sessions_.end() || !std::exchange(found->second.queued, false)) continue;
    Session& session = found->second;
    if (!session.refusal.empty() || (!session.arrival && !session.deferred)) continue;
    strain_.started(now);
    obey(now, session);
  }
}

// The old feed goes on while a command waits its turn, and a stall may have put the picture so far
// behind it that the box has no room for what comes.
void Sessions::keep_in_step(Time now, const Session& session, const wire::Motion& current) {
  const auto viewer = policy_.view(session.viewer, to_seconds(now));
  if (!viewer || current.command() == 0 || current.mode() != wire::PLAY) return;
  const Seconds position = session.timeline.time_of(current.frame());
  if (std::abs(position - viewer->position) < kMostStalled) {
    policy_.correct(to_seconds(now), session.viewer, position);
  }
}

}  // namespace kvod::access
