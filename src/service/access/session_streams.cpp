#include "service/access/session_streams.h"

#include "base/core/prefetch.h"
#include "protocol/wire/location.h"
#include "service/access/changeover.h"

namespace kvod::access {
namespace {

constexpr std::uint64_t kVersionBases = 1 << 30;
constexpr Seconds kMostStalled = 4;  // further off, the box is playing something else

wire::LineRecord record_of(const transport::LossRecord& losses) {
  const auto count = [](double packets) {
    return static_cast<std::uint32_t>(std::min<double>(std::ceil(packets), UINT32_MAX));
  };
  wire::LineRecord line;
  line.set_film(count(losses.film));
  line.set_asked(count(losses.asked));
  line.set_parity(count(losses.parity));
  return line;
}

}  // namespace

transport::LossRecord losses_of(const wire::LineRecord& line) {
  return {1.0 * line.film(), 1.0 * line.asked(), 1.0 * line.parity()};
}

void SessionStreams::add(const Session& session, transport::LineCapacity line,
                         const transport::LossRecord& losses) {
  const ServiceGroup* group = session.service_group;
  const auto version = static_cast<transport::Receiver::Version>(1 + random_.below(kVersionBases));
  sender_
      .add_receiver(raw(session.viewer), session.caller.address, version,
                    {session.rate, line, group != nullptr ? group->id() : ServiceGroupId{}})
      .losses = losses;
}

void SessionStreams::open(Time now, const Session& session, const Title& title,
                          const wire::Command& command) {
  const bool changes_asset = session.granted > 0;
  policy_.open(now, session.viewer, title,
               changes_asset ? sharing::Standing::kAdmitted : session.standing, box_of(session),
               to_command(command, title.timeline, session.traits.memory));
}

void SessionStreams::control(Time now, Session& session, const wire::Want& want) {
  const Timeline* timeline = policy_.timeline_of(session.viewer);
  if (timeline == nullptr) return;
  sharing::Command command = to_command(latest_of(want), *timeline, session.traits.memory);
  read_meter(session);
  session.meter.keep_only(now, command.in_hand.size() * session.cadence.block_length());
  command.renews = !want.has_next();
  command.ends_outage = want.interrupted();
  command.waited = std::chrono::milliseconds(want.waited_ms());
  policy_.control(now, session.viewer, command);
}

void SessionStreams::follow(Time now, const Session& session, const wire::Want& want) {
  transport::Receiver& receiver = sender_.receiver(raw(session.viewer));
  receiver.confirm(want.groups_seen());
  receiver.set_hears_groups(session.traits.hears_multicast);
  policy_.describe(now, session.viewer, box_of(session));
  policy_.follow_waiting(session.viewer, want.current().number(), want.current().frame());
  if (places_picture(now, session, want.current())) {
    const wire::Command& current = want.current();
    policy_.correct(now, session.viewer, current.frame());
    if (current.kept().from() > current.in_hand_until()) {
      policy_.note_hole(now, session.viewer, {current.in_hand_until(), current.kept().from()});
    }
  }
}

// Whether `current` says where the picture is under the command that policy is feeding. That feed
// goes on while a later command waits, and a stall may have put the picture far behind it.
bool SessionStreams::places_picture(Time now, const Session& session,
                                    const wire::Command& current) const {
  if (session.granted == 0 || current.number() < session.granted) return false;
  if (current.number() == session.granted) return true;
  const auto fed = current.mode() == wire::PLAY ? policy_.view(session.viewer, now) : std::nullopt;
  return fed && std::abs(session.cadence.time_of(current.frame()) - fed->position) < kMostStalled;
}

Rate SessionStreams::room_of(Time now, const Session& session) const {
  const auto view = policy_.view(session.viewer, now);
  const auto riders = static_cast<double>(1 + (view ? view->fellow_riders : 0));
  return session.rate / riders + session.headroom;
}

void SessionStreams::share_line(Time now, const Session& session) {
  sender_.receiver(raw(session.viewer)).share_line(now);
}

void SessionStreams::remove(Time now, const Session& session, bool may_return) {
  if (may_return) policy_.expect_back(now, session.viewer);
  policy_.close(now, session.viewer);
  sender_.remove_receiver(now, raw(session.viewer));
}

bool SessionStreams::describe(Time now, const Session& session, wire::Status& status) const {
  const transport::Receiver& receiver = sender_.receiver(raw(session.viewer));
  status.set_full(policy_.crowded_out(session.viewer));
  *status.mutable_line() = record_of(receiver.losses);
  status.set_slow(sender_.gains_slowly(now, sharing::rider_of(session.viewer)));
  status.set_link_narrow(sender_.has_narrow_link());
  status.set_groups_version(receiver.version());
  for (const Address group : receiver.groups()) put_location(group, *status.add_groups());
  return receiver.has_seen(receiver.version());
}

void SessionStreams::read_meter(Session& session) {
  session.meter.count_film(std::exchange(sender_.receiver(raw(session.viewer)).play_sent, 0));
}

const transport::LossRecord& SessionStreams::losses_of(const Session& session) const {
  return sender_.receiver(raw(session.viewer)).losses;
}

void SessionStreams::prefetch(const Session& session) const {
  kvod::prefetch(&sender_.receiver(raw(session.viewer)), sizeof(transport::Receiver));
  policy_.prefetch(session.viewer);
}

Time SessionStreams::changeover_at(const Session& session, const wire::Want& want) const {
  const Timeline* timeline = policy_.timeline_of(session.viewer);
  if (timeline == nullptr) return {};
  const Rate line = sender_.receiver(raw(session.viewer)).line().rate;
  return access::changeover_at(session, *timeline, line, want);
}

sharing::Box SessionStreams::box_of(const Session& session) const {
  const Rate line = sender_.receiver(raw(session.viewer)).line().rate;
  return {.buffer = bytes_in(session.traits.memory, session.rate),
          .line = line,
          .hears_groups =
              session.traits.hears_multicast && sharing::most_groups_on(line, session.rate) > 0,
          .home = session.traits.home,
          .repair_share = losses_of(session).repair_share(),
          .prefetches = session.traits.prefetches,
          .service_group = session.service_group,
          .headroom = session.headroom,
          .screen = session.caller.claim.screen_id()};
}

}  // namespace kvod::access
