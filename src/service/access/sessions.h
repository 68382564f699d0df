#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/core/due_queue.h"
#include "base/core/random.h"
#include "protocol/transport/send/sender.h"
#include "service/access/boxes.h"
#include "service/access/session.h"
#include "service/access/strain.h"
#include "service/access/witnesses.h"

namespace kvod::access {

// The boxes' sessions, one for each subscriber. It turns the state that a box repeats into the
// changes that policy is told of, and reports back what is granted and which groups to join.
class Sessions {
 public:
  Sessions(const Config& config, const Directory& directory, Boxes& boxes, Witnesses& witnesses,
           sharing::AccessPolicy& policy, transport::Sender& sender, Strain& strain,
           transport::Counters& counters);

  // A session that is not here yet is sent elsewhere unless `accepting`.
  void want(Time now, const auth::Caller& caller, const wire::Want& want, bool accepting);
  void leave(Time now, const auth::Caller& caller, std::uint64_t id);
  // The caller's session, if it has that id. It counts as a sign of life.
  Session* visit(Time now, const auth::Caller& caller, std::uint64_t id);

  // From policy and the sender, which they do not re-enter.
  void granted(Time now, ViewerId viewer, std::uint32_t command);
  void refused(Time now, ViewerId viewer, std::string_view reason);
  void regrouped(Time now, ViewerId viewer);

  // Asks up to `count` more boxes to move. False once all have been asked.
  bool send_away(Time now, std::size_t count);
  // While the node reaches no server, a box that waits for a grant is told to try elsewhere too.
  void set_cut_off(bool cut_off) { cut_off_ = cut_off; }
  // The boxes keep their standing, and may come back at once.
  void forget_all(Time now);

  void advance(Time now);
  Time deadline() const;

  // It takes no newcomer until it has caught up with the viewers that it has.
  bool busy() const { return strain_.rationing() || !starts_.empty(); }

  const Session* find(SubscriberId subscriber) const;
  const Session& at(ViewerId viewer) const { return sessions_.at(viewer); }
  std::map<TitleId, std::size_t> count_by_title() const;
  std::size_t size() const { return sessions_.size(); }
  std::uint64_t refusals() const { return refusals_; }

 private:
  // A subscriber's last session here, remembered for a while.
  struct Past {
    std::uint64_t id = 0;
    Time ignored_until{};   // its Wants may still be on their way
    Time admitted_until{};  // it fell silent, so the next may be the same box rebooted
    TitleId witnessed{};    // to which title the servers know it to be admitted, if any
    // Each session is a start, so beginning them must be no way round the allowance for controls.
    transport::TokenBucket sessions = Session::allowance();
  };

  // One who would be refused as a newcomer, and what the witnesses have said.
  struct Doubt {
    TitleId title{};
    bool vouched = false;  // otherwise they have yet to answer
    Time until = kNever;
  };

  Session& open(Time now, const auth::Caller& caller, std::uint64_t id, const Title& title,
                sharing::Standing standing);
  void attend(Time now, Session& session);
  void send_status(Time now, Session& session);
  void turn_away(const auth::Caller& caller, std::uint64_t id, std::string_view refusal);
  void report_soon(Time now, Session& session);
  void close(Time now, Session& session, Duration ignore_for, Duration linger_for);

  // In sessions_admission.cpp.
  bool is_proven(Time now, const auth::Caller& caller, const wire::Want& want);
  bool takes_over(Time now, const auth::Caller& caller);
  void admit(Time now, const auth::Caller& caller, const wire::Want& want, const Title& title);
  void witness(Time now, const Session& session);
  void refuse_if_new(Time now, const auth::Caller& caller, std::uint64_t id, TitleId title,
                     std::string refusal);
  bool is_in_doubt(SubscriberId subscriber) const;

  // A request's way to policy, in order, in sessions_requests.cpp.
  void arrive(Time now, Session& session, const wire::Want& want);
  void follow(Time now, Session& session, const wire::Want& want);
  sharing::Box traits_of(const Session& session);
  void note_request(Time now, Session& session, const wire::Want& want);
  bool places_picture(Time now, const Session& session, const wire::Motion& current) const;
  void pursue(Time now, Session& session);
  bool take_turn(Time now, Session& session);
  void call_next_in_line(Time now);
  void tell_policy(Time now, Session& session);

  const Directory& directory_;
  Boxes& boxes_;
  Witnesses& witnesses_;
  sharing::AccessPolicy& policy_;
  transport::Sender& sender_;
  Strain& strain_;
  transport::Counters& counters_;
  Seconds box_buffer_;
  Random random_;

  transport::Agenda<Session> agenda_;
  DueQueue<ViewerId> starts_;  // that wait for the ration; their sessions may have gone
  std::map<ViewerId, Session> sessions_;
  absl::flat_hash_map<SubscriberId, Session*> by_subscriber_;
  absl::flat_hash_map<SubscriberId, Past> past_;
  absl::flat_hash_map<SubscriberId, Doubt> doubts_;
  std::uint32_t viewers_numbered_ = 0;
  std::uint64_t refusals_ = 0;
  bool cut_off_ = false;
  Time tidy_at_{};
};

}  // namespace kvod::access
