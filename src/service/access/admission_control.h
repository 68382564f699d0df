#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "service/access/admission_verdict.h"
#include "service/access/boxes.h"
#include "service/access/flight_budget.h"
#include "service/access/grant_lookup.h"
#include "service/access/grants.h"
#include "service/access/open_grants.h"
#include "service/access/registry_client.h"
#include "service/access/session.h"
#include "service/access/waiting_room.h"
#include "service/store/session_store.h"

namespace kvod::access {

// Gathers the evidence for `judge_admission`, and sees to it that only newcomers are refused. It
// changes no session: it returns what should be done.
class AdmissionControl {
 public:
  using Reason = AdmissionVerdict::Reason;

  struct Ignore {};
  struct SendElsewhere {};
  struct Accept {
    sharing::Standing standing{};
    Stage stage{};
    auth::Grant grant;
    bool rests_on_signature = false;  // so the grant must yet be checked
    bool takes_up_stored_viewing = false;
  };
  struct RepeatRefusal {
    Refusal refusal;
  };
  using Decision = std::variant<Ignore, SendElsewhere, Refusal, RepeatRefusal, Accept>;

  enum class Door : std::uint8_t { kOpen, kBusy, kShut };

  enum class Ending : std::uint8_t {
    kLeft,
    kReplaced,  // by the screen's next session
    kRefused,
    kForgotten,  // the box fell silent or suspended its viewing, or the node was paused
  };

  // What the servers have answered.
  struct Registration {
    ViewerId viewer{};
    bool heard = false;
  };
  struct FinalRefusal {
    auth::Caller caller;
    std::uint64_t session = 0;
    TitleId title{};
    Refusal refusal;
    bool recalled = false;  // the box has asked the store for its grant, in vain
  };
  struct GrantCheck {
    auth::Caller caller;
    std::uint64_t session = 0;
    std::optional<Refusal> ended;
  };
  struct Answers {
    std::vector<Registration> registrations;
    std::vector<FinalRefusal> refusals;
    std::vector<GrantCheck> grant_checks;
  };

  AdmissionControl(const Directory& directory, const Boxes& boxes, RegistryClient& registry,
                   store::SessionStore& store, const OpenGrants& open_grants,
                   transport::Counters& counters)
      : directory_(directory),
        boxes_(boxes),
        registry_(registry),
        store_(store),
        open_grants_(open_grants),
        counters_(counters) {}

  // For a Want that no session here answers to. `live` is the screen's other session, if any.
  // With `has_open_peers`, a newcomer that the door would refuse is sent to those.
  Decision decide(Time now, const auth::Caller& caller, const wire::Want& want, const Title& title,
                  const Session* live, Door door, bool has_open_peers);
  // Tells the title's servers that the session is admitted, or the store if none of them is up.
  void register_session(Time now, const Session& session);
  // The box may have rebooted, so the servers and the store are first asked for its grant. Unless
  // the refusal becomes final the box hears nothing, and its next Want is judged afresh. `reason`
  // is the door's: one that the account of room refuses had been let in.
  void refuse_if_new(Time now, const FinalRefusal& refusal, Reason reason = Reason::kLetIn);
  // Asks whether the grant ended while its box was away. A silent store gives no answer.
  void check_grant(Time now, const Session& session);
  Answers take_answers(Time now);
  // Why the token and the title would admit no newcomer now, whatever the room.
  std::optional<Refusal> check_newcomer(Time now, const auth::Claim& claim,
                                        const Title& title) const;
  std::optional<Refusal> check_missed_protection(const auth::Claim& claim, TitleId id) const;

  void remember(Time now, const Session& session, Ending ending);
  void tidy(Time now);
  FlightBudget& flights() { return flights_; }
  WaitingRoom& waiting_room() { return waiting_room_; }
  const WaitingRoom& waiting_room() const { return waiting_room_; }

 private:
  // A screen's last session here, remembered for a while.
  struct Past {
    std::uint64_t id = 0;
    Time ignored_until{};   // its Wants may still be on their way
    Time admitted_until{};  // it fell silent, so the next may be the same box rebooted
    TitleId registered{};   // to which title the servers know it to be admitted, if any
    // Each session is a start, so beginning them must be no way round the allowance for controls.
    transport::TokenBucket sessions = Session::allowance();
    // Each leaves a viewing record too. No viewer begins so many, and they would not fill the
    // store.
    transport::TokenBucket records{1.0 / 60, 1000};
    store::Date began{};
    FilmKey film{};             // the last that it was admitted to
    Time changes_film_until{};  // it has left that for another opening, which is being judged

    bool is_of(std::uint64_t session, store::Date date) const {
      return id == session && began == date;
    }
  };

  // A search for a screen's grant, and what it has found.
  struct Query {
    TitleId title{};
    std::optional<store::StoredGrant> found;
    Time until = kNever;             // while the search goes on
    Reason reason = Reason::kLetIn;  // of the refusal that waits for it
  };

  // A refusal that has been sent. The Wants that crossed it get the same answer: if one were
  // admitted, the box would never hear so, and the servers would vouch for it at its next try.
  struct Refused {
    std::uint64_t session = 0;
    Refusal refusal;
    Reason reason{};
    Time until;
  };

  Decision judge(Time now, const auth::Caller& caller, const wire::Want& want, const Title& title,
                 const Session* live, bool busy, bool has_open_peers);
  AdmissionEvidence::Memory memory_of(Time now, ScreenId screen, const Title& title,
                                      const Session* live) const;
  Decision refuse(Time now, const auth::Caller& caller, const wire::Want& want, TitleId title,
                  const AdmissionEvidence& evidence, const AdmissionVerdict& verdict);
  const Title* new_successor_of(Time now, const Title& title) const;
  void register_in_store(Time now, const Session& session);
  // Empty while somebody is being asked.
  std::optional<GrantEvidence> gather_evidence(Time now, const auth::Claim& claim,
                                               const wire::Want& want, const Title& title,
                                               const Session* live);
  GrantLookup::Search search_for(Time now, const auth::Claim& claim, const Title& title) const;
  void ask_store(Time now, const FinalRefusal& refusal,
                 const std::optional<store::StoredGrant>& registered);
  // Whether that is in force, in which case the screen's next Want gets it.
  bool vouch(Time now, const FinalRefusal& refusal, const std::optional<store::StoredGrant>& found);
  void make_final(Time now, const FinalRefusal& refusal);
  FilmKey film_of(TitleId title) const;
  // Whether the screen comes straight from another film.
  bool changes_film(Time now, ScreenId screen, TitleId title, const Session* live) const;
  // Whether the screen was watching this film here when it was last heard.
  bool remembers(Time now, ScreenId screen, FilmKey film, const Session* live) const;
  bool was_registered(ScreenId screen, TitleId title, const Session* live) const;
  bool awaits_answer(ScreenId screen) const;

  const Directory& directory_;
  const Boxes& boxes_;
  RegistryClient& registry_;
  store::SessionStore& store_;
  const OpenGrants& open_grants_;
  transport::Counters& counters_;
  GrantLookup lookup_{store_, registry_};
  absl::flat_hash_map<ScreenId, Past> past_;
  absl::flat_hash_map<ScreenId, Query> queries_;
  absl::flat_hash_map<ScreenId, Refused> refused_;
  WaitingRoom waiting_room_;
  FlightBudget flights_;
  Answers answers_;
};

}  // namespace kvod::access
