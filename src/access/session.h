#pragma once

#include <optional>

#include "auth/gate.h"
#include "core/title.h"
#include "policy/access_policy.h"
#include "transport/agenda.h"
#include "transport/meters.h"
#include "wire/session.pb.h"

namespace kvod::access {

// What a node keeps for one box. All of it can be rebuilt from that box's next Want.
struct Session : transport::Appointment {
  ViewerId viewer{};
  std::uint64_t id = 0;  // the box's own name for it
  auth::Caller caller;
  TitleId title{};
  Timeline timeline;
  Time heard;

  bool admitted = false;
  bool handed_over = false;  // another session may be feeding the box until it hears our grant
  bool rebooted = false;
  bool lacks_credentials = true;
  bool sent_away = false;
  std::string refusal;  // set by policy; the session ends once the box is told

  std::uint32_t command = 0;  // the newest seen
  std::uint32_t granted = 0;
  std::optional<policy::Control> deferred;  // over the allowance; a newer one replaces it
  // Until policy has been told of the session: on what footing, and the box's latest word.
  std::optional<std::pair<policy::Standing, wire::Want>> arrival;
  bool renewing = false;  // what is deferred only restates the play that is going on
  bool queued = false;    // for its turn to start
  Time status_at = kNever;

  // Faster than any thumb, but one box cannot keep policy and the servers busy.
  transport::TokenBucket controls{5, 10};
  // Seconds of film that it makes the node fetch: one stream, and a lead.
  transport::TokenBucket misses{1, policy::kLead};
};

bool is_valid(const wire::Motion& motion, const Timeline& timeline);

// The box's claims to hold film count for no more than `box_buffer`.
policy::Control to_control(const wire::Motion& motion, const Timeline& timeline,
                           Seconds box_buffer);

// Whether a viewer has been sent the block, or may pull it, and can still have a use for it.
bool may_fetch(const policy::ViewerView& viewer, const Timeline& timeline, const wire::Hole& hole);

// Whether the session's allowance lets it make the node fetch that. The last of it is kept for what
// the viewer will see next, since a box asks for each of its holes on a timer of its own.
bool may_miss(Time now, const Session& session, Seconds position, const wire::Hole& hole);

}  // namespace kvod::access
