#pragma once

#include <optional>

#include "base/core/title.h"
#include "protocol/auth/gate.h"
#include "protocol/transport/agenda.h"
#include "protocol/transport/meters.h"
#include "protocol/wire/session.pb.h"
#include "service/sharing/access_policy.h"

namespace kvod::access {

// What a box has asked for, and policy has yet to be told of. A newer Want replaces it.
struct Request {
  enum class Kind : std::uint8_t {
    kArrival,  // policy does not know the session
    kControl,
    kRenewal,  // it only restates what is going on
  };

  Kind kind = Kind::kArrival;
  wire::Want want;
  bool in_line = false;  // for its turn to start; otherwise it waits only for the box's allowance
};

// What a node keeps for one box. All of it can be rebuilt from that box's next Want.
struct Session : transport::Appointment {
  ViewerId viewer{};
  std::uint64_t id = 0;  // the box's own name for it
  auth::Caller caller;
  TitleId title{};
  Timeline timeline;
  Time heard;

  sharing::Standing standing{};  // on which it came
  bool admitted = false;
  bool witnessed = false;    // until another machine knows of its admission, the box is not told
  bool handed_over = false;  // another session may be feeding the box until it hears our grant
  bool lacks_credentials = true;
  bool sent_away = false;
  std::string refusal;  // set by policy; the session ends once the box is told

  std::uint32_t command = 0;  // the newest seen
  std::uint32_t granted = 0;
  std::optional<Request> request;
  Time status_at = kNever;

  // Faster than any thumb, but one box cannot keep policy and the servers busy.
  static transport::TokenBucket allowance() { return {5, 10}; }
  transport::TokenBucket controls = allowance();
  // Seconds of film that it makes the node fetch: one stream, and a lead.
  transport::TokenBucket misses{1, sharing::kLead};
};

const wire::Motion& latest_of(const wire::Want& want);
bool is_valid(const wire::Want& want, const Timeline& timeline);

// The box's claims to hold film count for no more than `box_buffer`.
sharing::Control to_control(const wire::Motion& motion, const Timeline& timeline,
                            Seconds box_buffer);

// Whether a viewer has been sent the block, or may pull it, and can still have a use for it.
bool may_fetch(const sharing::ViewerView& viewer, const Timeline& timeline, const wire::Hole& hole);

// Whether the session's allowance lets it make the node fetch that. The last of it is kept for what
// the viewer will see next, since a box asks for each of its holes on a timer of its own.
bool may_miss(Time now, const Session& session, Seconds position, const wire::Hole& hole);

}  // namespace kvod::access
