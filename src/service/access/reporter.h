#pragma once

#include <deque>
#include <map>
#include <set>

#include "service/access/boxes.h"
#include "service/access/guessed_dates.h"
#include "service/access/late_grants.h"
#include "service/access/open_grants.h"
#include "service/access/outbox.h"
#include "service/access/session.h"

namespace kvod::access {

// Tells the store of each session: when it comes here, every minute, when its household's roll is
// called, and when it goes. That makes its viewing record, and holds its household to its screens.
// No session waits for any of this.
class Reporter {
 public:
  Reporter(const Config& config, const Directory& directory, store::SessionStore& store,
           const Boxes& boxes, transport::Counters& counters)
      : node_(config.id),
        directory_(directory),
        store_(store),
        boxes_(boxes),
        counters_(counters),
        outbox_(config.outbox),
        inherited_(outbox_ != nullptr ? outbox_->take_inherited() : std::vector<OwedReport>{}),
        guessed_(config.records_days),
        late_grants_(directory, store) {}

  // What is known of a session before any of its figures. The grant names it, or a box could leave
  // a record with each message.
  store::SessionReport begin(const auth::Claim& claim, const Title& title,
                             const auth::Grant& grant) const;
  // For a session whose grant this node has just dated.
  void note_new(Time now, const Session& session);
  // Corrects the session's grant and report, if the node's own clock dated them wrongly.
  void correct_dates(Time now, Session& session);
  void store_grant(Time now, const Session& session);  // whose term has changed
  // For a session that was admitted with neither a server nor the store in reach.
  void store_unwitnessed_grant(Time now, const Session& session);
  void follow(Time now, Session& session, const wire::Want& want) const;
  void keep_up(Time now, Session& session);
  // To a store that does not know of it yet, or was made anew.
  void report_afresh(Time now, const Session& session);
  // With no `stopped_by`, the box has gone, and it is not known here whether for good.
  void finish(Time now, const Session& session, std::optional<wire::RefusalCode> stopped_by);
  // For a session whose own node cannot reach the store.
  void stand_in(Time now, store::SessionReport report, const Cadence& cadence,
                const wire::Want& want);
  // The box's own last word, which it repeats until the store has it.
  void pass_on(Time now, const auth::Claim& claim, const Title& title, const auth::Grant& grant,
               const wire::Ending& ending, std::function<void(Time)> done);

  void advance(Time now);  // needs no deadline: a node wakes for each beacon
  // Whether the store has all reports that end a session, or is out of reach.
  bool is_settled() const;
  OpenGrants& open_grants() { return open_grants_; }

 private:
  // A session that this node stands in for.
  struct Guest {
    store::SessionReport report;
    Time heard;
    Time report_at;
    PlayMeter meter;
    store::Date answered_with{};
  };

  struct Unanswered : OwedReport {
    Time due;
    int repeats = 0;  // since the store was last out of reach
    std::uint64_t tries = 0;
    bool is_in_outbox = false;
  };

  using Queue = std::map<store::SessionName, Unanswered>;

  bool send_if_due(Time now, Queue::iterator place);
  void take_up_inherited(Time now);
  void fill_outbox(Time now);
  void check_guesses(Time now);
  void give_up_silent_guests(Time now);
  void answer_roll_call(Time now, const store::SessionReport& report, store::Date& answered_with);
  void answered(Time now, const store::SessionReport& told);
  // Null if there is no room.
  Unanswered* enqueue(const store::SessionReport& report, Time due,
                      const auth::Grant* grant = nullptr);

  AccessId node_;
  const Directory& directory_;
  store::SessionStore& store_;
  const Boxes& boxes_;
  transport::Counters& counters_;
  Outbox* outbox_;
  std::vector<OwedReport> inherited_;
  std::set<store::SessionName> changed_;   // since the outbox was last filled
  std::set<store::SessionName> ripening_;  // and in the spell before that
  Time ripe_at_{};
  GuessedDates guessed_;
  LateGrants late_grants_;
  OpenGrants open_grants_;
  Queue unanswered_;
  std::uint64_t sent_ = 0;
  std::map<std::uint64_t, Time> in_flight_;  // when each was sent, by its number
  store::SessionName go_on_at_;              // where the last round stopped
  std::deque<store::SessionName> urgent_;    // these reports may displace a screen, and so go first
  std::map<store::SessionName, Guest> guests_;
  Time next_round_{};
  Time tidy_at_{};
};

}  // namespace kvod::access
