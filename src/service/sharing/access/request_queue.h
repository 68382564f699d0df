#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "service/capacity/trunk_reserve.h"
#include "service/sharing/access/starter.h"
#include "service/sharing/shortage.h"

namespace kvod::sharing {

// The one queue of an access node. A request that cannot be granted waits its turn in it, by
// priority, still pictures first, and then by age. Nobody behind it takes what it waits for. Only a
// newcomer is ever refused.
class RequestQueue {
 public:
  // What became of a request. A viewer who was refused holds nothing.
  struct Result {
    enum class Kind : std::uint8_t { kGranted, kRefused, kCrowdedOut };
    ViewerId viewer;
    Kind kind;
    Shortage shortage{};  // if it was refused
  };

  RequestQueue(const AccessLimits& limits, const Plant& plant, Starter& starter,
               const Servers& servers, const Feeds& feeds, Work& work)
      : limits_(limits),
        plant_(plant),
        starter_(starter),
        servers_(servers),
        feeds_(feeds),
        work_(work) {}

  // A request that overtakes another keeps its place, so pressing again neither gains nor loses.
  void add(Viewer& viewer, Request request, Time now);
  // It joins the queue without a try, so those with a better claim have theirs first.
  void hold(Viewer& viewer, Request request, Time now);
  void withdraw(Viewer& viewer);
  // A server has granted the feed that was asked for at this phase; or none would grant `denied`.
  // Only those who await it try again, or a crowd would each try once for each of the others.
  void answered(Film& film, Phase asked, const Feed* denied, Time now);
  // All who are asking for the film try again.
  void reconsider(Film& film, Time now);

  // The node has reached a server.
  void start(Time now) { started_at_ = std::min(started_at_, now); }
  // As after a restart, viewers for whom no room is kept may be about to come back.
  void expect_old_viewers(Time now) { boxes_heard_again_at_ = now; }
  void advance(Time now);
  Time deadline() const;

  std::vector<Result> take_results() { return std::exchange(results_, {}); }
  // What controls could book. Starts that have ended since the last round are spoken for.
  Rate room() const;
  std::size_t waiting() const { return queue_.size(); }
  std::uint64_t delayed() const { return delayed_; }
  const WaitTimes& waited() const { return waited_; }

 private:
  using Key = std::tuple<Priority, bool, Time, ViewerId>;
  // No holder would open a stream at this priority.
  struct Denial {
    Priority priority;
    bool met_full_server = false;
  };
  struct Retry {
    Viewer* viewer;
    std::optional<Denial> denial;
  };
  // It tries the head of the queue, and then some of the rest. It may take several turns.
  struct Round {
    Key at{Priority{}, false, Time::min(), ViewerId{}};
    int failures = 0;
    bool at_head = true;
  };

  static Key key_of(const Viewer& viewer);

  bool has_ample_room(const Viewer& viewer) const;
  bool attempt(Viewer& viewer, std::optional<Denial> denial, Time now);
  void count_wait(Request& request, Time now);
  void retry_answered(Time now);
  // Returns whether the round goes on.
  bool step(Round& round, Time now);
  // How many times its own needs must be free for the viewer's request.
  double scale_of(const Viewer& viewer, Time now) const;
  using FirstByGroup = absl::flat_hash_map<const ServiceGroup*, Key>;
  bool is_first_in_group(const Viewer& viewer, const FirstByGroup& firsts) const;
  Time old_viewers_back_by() const;
  bool must_yield(const Viewer& newcomer, Time now);
  Rate awaiting_servers() const;
  bool is_barred(const Viewer& newcomer, Time now) const;
  void wait(Viewer& viewer, Starter::Outcome outcome, bool servers_full, Time now);

  const AccessLimits& limits_;
  const Plant& plant_;
  Starter& starter_;
  const Servers& servers_;
  const Feeds& feeds_;
  Work& work_;
  absl::btree_map<Key, Viewer*> queue_;
  std::deque<Retry> answered_;  // that the last turn had no time for
  std::optional<Round> round_;
  Time left_off_at_{};
  Rate room_after_round_;
  std::optional<Key> first_for_plant_;
  Starter::Outcome first_awaits_ = Starter::Outcome::kNoStart;
  WaitCause firsts_cause_ = WaitCause::kStarts;
  FirstByGroup first_for_group_;
  FirstByGroup first_to_start_in_group_;
  Key resume_from_{};
  Time retry_at_{};
  Time guests_settle_at_{};
  Time started_at_ = kNever;
  Time first_asked_at_ = kNever;
  Time boxes_heard_again_at_ = Time::min();
  Rate newcomers_;  // of those who have tried since then
  capacity::TrunkReserve reserve_{capacity::TrunkReserve::kForNewcomers};
  bool sat_out_ = false;  // in the last round, those who wait for a server
  std::vector<Result> results_;
  std::uint64_t delayed_ = 0;
  WaitTimes waited_{};
};

}  // namespace kvod::sharing
