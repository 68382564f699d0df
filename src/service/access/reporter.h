#pragma once

#include <deque>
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
  // The same, for a session that is not here. The date is the ticket's, or a box could leave a
  // record with each message.
  static store::SessionReport by_ticket(const auth::Claim& claim, const Title& title,
                                        std::uint64_t session, std::string_view ticket);
  void follow(Time now, Session& session, const wire::Want& want) const;
  void keep_up(Time now, Session& session);
  // To a store that does not know of it yet, or was made anew.
  void report_afresh(Time now, const Session& session);
  // With no `stopped_by`, the box has gone, and it is not known here whether for good.
  void finish(Time now, const Session& session, std::optional<wire::RefusalCode> stopped_by);
  // For a session whose own node cannot reach the store.
  void stand_in(Time now, store::SessionReport report, const Timeline& timeline,
                const wire::Want& want);
  // The box's own last word, which it repeats until the store has it.
  void pass_on(Time now, const auth::Claim& claim, const Title& title, const wire::Save& closing,
               std::function<void(Time)> done);

  void advance(Time now);  // needs no deadline: a node wakes for each beacon
  // Whether the store has all reports that end a session, or is out of reach.
  bool is_settled() const;

 private:
  // A session that this node stands in for.
  struct Guest {
    store::SessionReport report;
    Time heard;
    Time report_at;
  };

  struct Unanswered {
    store::SessionReport report;
    Time due;
    int tries = 0;
    int repeats = 0;  // since the store was last out of reach
    bool needs_confirming = false;
    bool confirms = false;  // an answered copy has gone before
    bool once = false;      // this node would not hear if the session ended meanwhile
  };

  using Queue = std::map<store::SessionName, Unanswered>;

  bool send_if_due(Time now, Queue::iterator place);
  void give_up_silent_guests(Time now);
  void answered(Time now, const store::SessionReport& told, bool confirming);
  Unanswered* enqueue(const store::SessionReport& report, Time due);  // null if there is no room

  store::SessionStore& store_;
  const Boxes& boxes_;
  transport::Counters& counters_;
  Queue unanswered_;
  std::uint64_t sent_ = 0;
  std::map<std::uint64_t, Time> in_flight_;  // when each was sent, by its number
  store::SessionName go_on_at_;              // where the last round stopped
  std::deque<SubscriberId> starting_;        // their reports may displace a screen, and so go first
  std::map<store::SessionName, Guest> guests_;
  Time next_round_{};
  Time tidy_at_{};
  Time in_doubt_until_{};
};

}  // namespace kvod::access
