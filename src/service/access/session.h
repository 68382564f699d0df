#pragma once

#include <optional>

#include "base/core/title.h"
#include "protocol/auth/gate.h"
#include "protocol/auth/grant.h"
#include "protocol/transport/agenda.h"
#include "protocol/transport/meters.h"
#include "protocol/wire/session.pb.h"
#include "service/access/box_figures.h"
#include "service/access/play_meter.h"
#include "service/sharing/access_policy.h"
#include "service/store/session_report.h"

namespace kvod::access {

// What a box has asked for, and policy has yet to be told of. A newer Want replaces it.
struct HeldWant {
  wire::Want want;
  bool is_arrival = false;  // policy does not know the session
  Time waits_until{};       // for the picture to have enough film in hand: see changeover.h
};

// A session's life at one node. It ends from any stage, when the box leaves or falls silent.
//
//   a newcomer:              kApplying --granted--> kRegistering --registered--> kAdmitted
//                                                   kRegistering --unheard-----> kRefused
//   a homecoming:            kReturning --granted------------------------------> kAdmitted
//   a box that takes over:   kTakingOver --registered or unheard---------------> kAdmitted
//   a box with proof:                                                            kAdmitted
//   any of them:             --refused-----------------------------------------> kRefused
//
// Only in kAdmitted does the box hear that a command is granted, or get its grant and the title's
// key, so another machine knows of an admission before the box does.
enum class Stage : std::uint8_t {
  kApplying,     // policy has yet to find room
  kRegistering,  // there is room, and a server is being told
  kReturning,    // it is served elsewhere, and policy has yet to find room
  kTakingOver,   // admitted as the screen's earlier session was, and a server is being told
  kAdmitted,
  kRefused,  // it ends once the box is told
};

enum class Event : std::uint8_t { kGranted, kRegistered, kUnheard, kRefused };

Stage next_stage(Stage stage, Event event);

struct Refusal {
  wire::RefusalCode code = wire::NO_ROOM;
  std::string text;
  Duration retry_after{};  // zero if the node has no advice
};

// What a box says of itself, in every Want.
struct BoxTraits {
  Seconds memory = 0;            // of its title
  std::optional<AccessId> home;  // if that is another node
  bool hears_multicast = true;
  bool prefetches = true;

  bool operator==(const BoxTraits&) const = default;
};

// What a node keeps for one box. All of it can be rebuilt from that box's next Want.
struct Session : transport::Appointment {
  bool admitted() const { return stage == Stage::kTakingOver || stage == Stage::kAdmitted; }
  Time request_due() const {
    return request ? std::max(controls.open_at(), request->waits_until) : kNever;
  }

  ViewerId viewer{};
  std::uint64_t id = 0;  // the box's own name for it
  auth::Caller caller;
  TitleId title{};
  Rate rate = kOneStream;  // of the title
  Rate headroom;           // as in sharing::Box
  Cadence cadence;
  bool is_live = false;  // its title is a live edition, whose length may change
  BoxTraits traits;
  const ServiceGroup* service_group = nullptr;
  Time heard;

  Stage stage = Stage::kApplying;
  sharing::Standing standing{};  // on which it came
  Refusal refusal;               // in kRefused
  bool recalled = false;         // see Want
  bool lacks_credentials = false;
  auth::Grant grant;
  std::string signed_grant;
  bool shows_grant = false;      // as it is signed here
  Time check_grant_at = kNever;  // until somebody who hears of closes has said that it is open
  bool sent_away = false;
  bool came_though_shunned = false;  // so it has fared worse at a peer

  std::uint32_t command = 0;  // the newest seen
  wire::Mode mode{};          // of the newest that policy has been told
  std::uint32_t granted = 0;
  Time granted_at = Time::min();  // of a control, and not of the opening
  std::optional<HeldWant> request;
  Time status_at = kNever;
  std::uint32_t wants_heard = 0;

  std::uint32_t hub_seen = 0;
  std::optional<AccessId> standby;
  Time dark_from = kNever;  // from then on it should have a picture, and has none
  Time heard_multicast;     // when it last said so
  bool start_counted = false;

  PlayMeter meter;
  store::SessionReport report;
  store::Date answered_with{};  // the last sign of play that was sent to a roll call
  Time report_at{};
  bool reported = false;
  Time on_trial_until = kNever;  // until then another node speaks for it

  // Faster than any thumb, but one box cannot keep policy and the servers busy.
  static transport::TokenBucket allowance() { return {5, 10}; }
  transport::TokenBucket controls = allowance();
  // Seconds of its title that it makes the node fetch: as fast as that plays, and a lead.
  transport::TokenBucket misses{1, sharing::kLead};
};

// A box that names no memory, or an impossible one, is taken to have the `usual`.
BoxTraits traits_of(const wire::Want& want, Seconds usual);

// Makes what is new in the Want the session's request. True if that is a further command.
bool hold_if_new(Session& session, const wire::Want& want);

void note_traits(Time now, Session& session, BoxTraits traits);
// Sets `dark_from`. A box is given some time for its first picture.
void note_darkness(Time now, Session& session, const wire::Want& want);

const wire::Command& latest_of(const wire::Want& want);
bool is_valid(const wire::Want& want, const Timeline& timeline);

// The box's claims to hold film count for no more than `box_buffer`.
sharing::Command to_command(const wire::Command& command, const Timeline& timeline,
                            Seconds box_buffer);

// Whether a viewer has been sent the block, or may pull it, and can still have a use for it.
bool may_fetch(const sharing::ViewerView& viewer, const Timeline& timeline, const wire::Hole& hole);

// Whether the session's allowance lets it make the node fetch that. The last of it is kept for what
// the viewer will see next, since a box asks for each of its holes on a timer of its own.
bool may_miss(Time now, const Session& session, Seconds position, const wire::Hole& hole);

}  // namespace kvod::access
