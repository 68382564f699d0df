#pragma once

#include "base/core/due_queue.h"
#include "service/access/session.h"
#include "service/access/strain.h"

namespace kvod::access {

// The requests that wait for their turn while a late node rations its starts.
class StartQueue {
 public:
  StartQueue(Strain& strain, transport::Counters& counters)
      : strain_(strain), counters_(counters) {}

  // Whether the session's request may go on now. If not, it has a place in line.
  bool take_turn(Time now, Session& session) {
    if (line_.empty() && strain_.next_start() <= now) {
      strain_.started(now);
      return true;
    }
    Request& request = *session.request;
    if (!std::exchange(request.in_line, true)) {
      ++counters_["starts_rationed"];
      const bool yields = request.kind == Request::Kind::kRenewal;
      line_.add(yields ? now + kRenewalsYield : now, session.viewer);
    }
    return false;
  }

  // The next session whose turn has come, if any. `find` gives null for one that has ended.
  template <typename Find>
  Session* call_next(Time now, Find find) {
    while (deadline() <= now) {
      Session* session = find(line_.take());
      if (session == nullptr || session->stage == Stage::kRefused) continue;
      if (!session->request || !session->request->in_line) continue;
      strain_.started(now);
      return session;
    }
    return nullptr;
  }

  Time deadline() const { return line_.empty() ? kNever : strain_.next_start(); }
  bool busy() const { return strain_.rationing() || !line_.empty(); }

 private:
  // To what a viewer has asked for.
  static constexpr Duration kRenewalsYield = std::chrono::seconds(30);

  Strain& strain_;
  transport::Counters& counters_;
  DueQueue<ViewerId> line_;
};

}  // namespace kvod::access
