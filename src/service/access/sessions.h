#pragma once

#include "service/access/admission_control.h"
#include "service/access/entitlement.h"
#include "service/access/hub.h"
#include "service/access/probation.h"
#include "service/access/reporter.h"
#include "service/access/scorecard.h"
#include "service/access/session_streams.h"
#include "service/access/session_table.h"
#include "service/capacity/governor.h"

namespace kvod::access {

// The boxes' sessions, one for each screen. It moves each through its Stages, passes on what is
// new in the state that a box repeats, and reports back what is granted and which groups to join.
class Sessions {
 public:
  Sessions(const Config& config, const Directory& directory, Boxes& boxes, Reporter& reporter,
           store::SessionStore& store, RegistryClient& registry, sharing::AccessPolicy& policy,
           transport::Sender& sender, transport::Counters& counters);

  // Fetches into the cache what a message from that screen will read.
  void prefetch(ScreenId screen) const;
  // A session that is not here yet is sent elsewhere unless `accepting`.
  void want(Time now, const auth::Caller& caller, const wire::Want& want, bool accepting);
  // From a box whose own node is out of touch with the store.
  void check_in(Time now, const auth::Caller& caller, const wire::Want& want);
  void leave(Time now, const auth::Caller& caller, const wire::Leave& leave);
  void count(Time now, const auth::Caller& caller, const wire::HarmReport& report);

  // From policy and the sender, which they do not re-enter.
  void granted(Time now, ViewerId viewer, std::uint32_t command);
  void refused(Time now, ViewerId viewer, std::string_view reason);
  void regrouped(Time now, ViewerId viewer);

  // Asks up to `count` more boxes to move. False once all have been asked.
  bool send_away(Time now, std::size_t count);
  void call_back();  // those of them that have not yet gone
  // While `shuns` says so of its title, a box whose home this is is asked to try a peer, and is
  // served here until one takes it. Guests stay, so that no box is sent to and fro.
  void shun(std::function<bool(TitleId)> shuns) { shuns_ = std::move(shuns); }
  void report_shunned(Time now);  // when it has begun to say so
  // While the node reaches no server, or none that has its title, a box that waits for a grant is
  // told to try elsewhere too.
  void set_cut_off(bool cut_off) { cut_off_ = cut_off; }
  void watch_holders(std::function<bool(TitleId)> lacks) { lacks_holders_ = std::move(lacks); }
  void watch_flash(std::function<bool(TitleId)> serves) { is_on_flash_ = std::move(serves); }
  void watch_peers(std::function<bool(Time, AccessId)> is_lost) { is_lost_ = std::move(is_lost); }
  // The boxes keep their standing, and may come back at once.
  void forget_all(Time now);
  // The node could not hear them for so long.
  void forgive(Duration pause);

  void advance(Time now);
  Time deadline() const { return agenda_.next(); }

  bool admits_newcomers(Time now) const;
  // At each beat.
  void obey(Time now, const capacity::Governor& governor);

  SessionTable& table() { return table_; }
  const SessionTable& table() const { return table_; }
  std::size_t size() const { return table_.size(); }
  const RefusalLog& refusals() const { return scorecard_.refusals(); }
  BoxFigures figures() const { return scorecard_.figures(boxes_, table_); }
  std::span<const ServiceGroup> service_groups() const { return service_groups_; }

 private:
  using Ending = AdmissionControl::Ending;

  bool should_try_peer(Time now, const wire::Want& newcomer) const;
  void begin(Time now, const auth::Caller& caller, const wire::Want& want, const Title& title,
             AdmissionControl::Door door);
  Session& open(Time now, const auth::Caller& caller, const wire::Want& want, const Title& title,
                const AdmissionControl::Accept& accept);
  void step(Time now, Session& session, Event event);
  bool admit_unwitnessed(Time now, Session& session);
  void close(Time now, Session& session, Ending ending,
             std::optional<wire::RefusalCode> stopped_by = {});
  bool stop_if_forbidden(Time now, Session& session);
  void stop(Time now, Session& session, const Refusal& why);

  void follow(Time now, Session& session, const wire::Want& want);
  void change_asset(Time now, Session& session, const wire::Want& want);
  void pursue(Time now, Session& session);
  void tell_policy(Time now, Session& session);

  void take_answers(Time now);
  void tidy(Time now);
  void follow_store(Time now);
  void follow_households(Time now);
  void attend(Time now, Session& session);
  bool is_shunned(const Session& session) const;
  bool waits_in_vain(const Session& session) const;
  void report_soon(Time now, Session& session);
  void send_status(Time now, Session& session);
  void turn_away(const auth::Caller& caller, std::uint64_t id, const std::optional<Refusal>& why);

  AccessId node_;
  const Directory& directory_;
  Boxes& boxes_;
  Reporter& reporter_;
  const store::SessionStore& store_;
  transport::Counters& counters_;
  ByteCount usual_memory_;
  double bitrate_kbps_;  // of one stream
  const std::vector<ServiceGroup> service_groups_;
  AdmissionControl admission_;
  Entitlement entitlement_;
  SessionStreams streams_;
  Standbys standbys_;
  Probation probation_;

  transport::Agenda<Session> agenda_;
  SessionTable table_;
  Scorecard scorecard_;
  capacity::Governor governor_;  // as it stood at the last beat
  bool cut_off_ = false;
  std::function<bool(TitleId)> lacks_holders_ = [](TitleId) { return false; };
  std::function<bool(TitleId)> is_on_flash_ = [](TitleId) { return false; };
  std::function<bool(TitleId)> shuns_ = [](TitleId) { return false; };
  std::function<bool(Time, AccessId)> is_lost_ = [](Time, AccessId) { return false; };
  Time tidy_at_{};
  Time households_at_{};
  std::uint32_t stores_found_ = 0;
  store::Slices out_of_touch_;  // as the boxes have been told
};

}  // namespace kvod::access
