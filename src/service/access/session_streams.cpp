#include "service/access/session_streams.h"

#include "protocol/wire/location.h"

namespace kvod::access {
namespace {

constexpr std::uint64_t kVersionBases = 1 << 30;
constexpr Seconds kMostStalled = 4;  // further off, the box is playing something else

}  // namespace

void SessionStreams::add(const Session& session) {
  sender_.add_receiver(raw(session.viewer), session.caller.address,
                       1 + random_.below(kVersionBases));
}

void SessionStreams::open(Time now, const Session& session, const Title& title,
                          const wire::Motion& motion) {
  policy_.open(to_seconds(now), session.viewer, title, session.standing,
               to_control(motion, session.timeline, box_buffer_));
}

void SessionStreams::control(Time now, const Session& session, const wire::Motion& motion) {
  policy_.control(to_seconds(now), session.viewer,
                  to_control(motion, session.timeline, box_buffer_));
}

void SessionStreams::follow(Time now, const Session& session, const wire::Want& want) {
  sender_.receiver(raw(session.viewer)).confirm(now, want.groups_seen());
  if (places_picture(now, session, want.current())) {
    policy_.correct(to_seconds(now), session.viewer,
                    session.timeline.time_of(want.current().frame()));
  }
}

void SessionStreams::await_handover(const Session& session) {
  sender_.receiver(raw(session.viewer)).await_handover();
}

void SessionStreams::remove(Time now, const Session& session) {
  policy_.close(to_seconds(now), session.viewer);
  sender_.remove_receiver(now, raw(session.viewer));
}

bool SessionStreams::describe(const Session& session, wire::Status& status) const {
  const transport::Receiver& receiver = sender_.receiver(raw(session.viewer));
  status.set_full(policy_.crowded_out(session.viewer));
  status.set_groups_version(receiver.version());
  for (const Address group : receiver.groups()) put_location(group, *status.add_groups());
  return receiver.has_seen(receiver.version());
}

// Whether `current` says where the picture is under the command that policy is feeding.
bool SessionStreams::places_picture(Time now, const Session& session,
                                    const wire::Motion& current) const {
  if (!session.request) {
    return current.command() == session.command && session.granted == session.command;
  }
  // The old feed goes on while a request waits its turn, and a stall may have put the picture so
  // far behind it that the box has no room for what comes.
  if (!session.request->in_line || current.command() == 0 || current.mode() != wire::PLAY) {
    return false;
  }
  const auto fed = policy_.view(session.viewer, to_seconds(now));
  return fed && std::abs(session.timeline.time_of(current.frame()) - fed->position) < kMostStalled;
}

}  // namespace kvod::access
