#pragma once

#include <map>

#include "service/access/boxes.h"
#include "service/access/session.h"

namespace kvod::access {

// Tells the store of each session: when it comes here, every minute, and when it goes. That makes
// its viewing record, and holds its household to its screens. No session waits for any of this.
class Reporter {
 public:
  Reporter(store::SessionStore& store, const Boxes& boxes, transport::Counters& counters)
      : store_(store), boxes_(boxes), counters_(counters) {}

  // What is known of a session before any of its figures.
  store::SessionReport begin(Time now, const auth::Claim& claim, const Title& title,
                             std::uint64_t session, const wire::Tally& tally) const;
  void follow(Time now, Session& session, const wire::Want& want) const;
  void keep_up(Time now, Session& session);
  // With no `stopped_by`, the box has gone, and it is not known here whether for good.
  void finish(Time now, const Session& session, std::optional<wire::RefusalCode> stopped_by);
  // The box's own last word, which it repeats until the store has it.
  void pass_on(Time now, const auth::Claim& claim, const Title& title, const wire::Save& closing,
               std::function<void(Time)> done);

  void advance(Time now);  // needs no deadline: a node wakes for each beacon

 private:
  struct Unanswered {
    store::SessionReport report;
    Time due;
    int tries = 0;
    bool needs_confirming = false;
  };

  void answered(Time now, const store::SessionReport& told);
  void enqueue(const store::SessionReport& report, Time due);

  store::SessionStore& store_;
  const Boxes& boxes_;
  transport::Counters& counters_;
  std::map<store::SessionName, Unanswered> unanswered_;
  Time next_round_{};
};

}  // namespace kvod::access
