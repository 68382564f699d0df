// The Sender's unicast: private streams, and the bursts that build a lead.

#include "protocol/transport/parity.h"
#include "protocol/transport/send/sender.h"

namespace kvod::transport {
namespace {

// However busy the node is, a backlog goes at normal speed and this many blocks ahead of a viewer
// who began to play with it. Anything faster is a burst.
constexpr double kAssuredBlocks = 2.5;
constexpr BlockIndex kLookAhead = 2;
constexpr Duration kYield = kLineWindow / 4;
// No picture stalls for so long, so it has gone on in a gap.
constexpr Duration kTooLate = std::chrono::milliseconds(2500);

bool is_too_late(Time now, const Ride& ride) {
  return ride.receiver->picture() && ride.starting == 0 &&
         ride.shown_at(ride.next()) < now - kTooLate;
}

void skip_to_picture(Time now, Ride& ride) {
  while (ride.has_backlog() && ride.shown_at(ride.next()) < now) {
    ride.sent.insert(ride.next());
    ride.turn_at += to_duration(ride.stream->timeline.block_length());
  }
}

Time turn_of(const Ride& ride) { return std::min(ride.turn_at, ride.pressing_at(ride.next())); }

// Enough for a first block to need no repair 997 times in 1,000 at 1% loss.
std::size_t starting_parity(wire::Shape shape) {
  return parity_groups(shape) + (shape.packets() + 31) / 32;
}

}  // namespace

void Sender::begin_backlog(Time now, Ride& ride) {
  ride.waiting_since = now;
  ride.turn_at = now - to_duration(kAssuredBlocks * ride.stream->timeline.block_length());
  ride.place.unlink();
  ride.starved = false;
  asleep_.put(ride, ride.has_backlog() ? now : kNever);
}

void Sender::line_up(Time now, Ride& ride) {
  ride.place.unlink();
  if (is_too_late(now, ride)) skip_to_picture(now, ride);
  if (!ride.has_backlog()) return;
  const Time turn = turn_of(ride);
  const bool early = now < turn;
  if (early) asleep_.put(ride, turn);
  (early ? out_of_turn_ : in_turn_).put(ride.place, ride.shown_at(ride.next()));
}

void Sender::send_backlogs(Time now, Agenda<Ride::Place>& queue) {
  while (Ride::Place* place = queue.take(kNever)) {
    Ride& ride = *place->ride;
    ride.unlink();
    if (!ride.has_backlog()) continue;
    const bool afforded = send_next(now, ride);
    if (!ride.is_linked()) line_up(now, ride);
    if (!afforded) return;
  }
}

// False if the budget is spent. A ride that is held up by anything else is put to sleep.
bool Sender::send_next(Time now, Ride& ride) {
  const Stream& stream = *ride.stream;
  const BlockIndex index = ride.next();
  const Duration block_time = to_duration(stream.timeline.block_length());
  const wire::BlockRef block = source_.find(now, stream.name_of(index));
  ride.starved = !block;
  if (!block) {
    const Time again = await(now, stream, index, std::max(ride.turn_at, ride.waiting_since));
    if (again == kNever) {
      ride.sent.insert(index);
      ride.turn_at += block_time;
    }
    asleep_.put(ride, again);
    return true;
  }

  if (yields(ride)) {
    // The wait is no debt, or all that had piled up would later go ahead of everybody's film.
    begin_backlog(now, ride);
    asleep_.put(ride, now + kYield);
    return true;
  }

  Shipment shipment{{block, stream.purpose()}};
  // It saves one viewer a round trip, which is not worth the film of others who wait.
  if (ride.starting > 0 && hop_.to_boxes() && outlet_.arrears(now) == Duration{}) {
    shipment.parity = starting_parity(block->shape());
  }
  Receiver& receiver = *ride.receiver;
  const Time room = receiver.room_at(now, shipment.wire_bytes(), ride.waiting_since);
  if (room > now) {
    asleep_.put(ride, room);
    return true;
  }
  const Urgency urgency = turn_of(ride) <= now ? Urgency::kNormalPlay : Urgency::kBurst;
  if (!outlet_.affords(now, shipment, urgency)) {
    if (urgency == Urgency::kNormalPlay) ++counters_["budget_delayed_play"];
    return false;
  }

  receiver.carry(now, shipment.wire_bytes());
  outlet_.send(now, receiver.address(), shipment, urgency);
  ride.mark_sent(now, index);
  ride.waiting_since = now;
  // A burst leaves the turn where it is, so the lead that it has gained is kept.
  if (ride.turn_at <= now) ride.turn_at += block_time;
  for (BlockIndex coming = index + 1; coming <= index + kLookAhead; ++coming) {
    if (coming < ride.released && ride.owes(coming)) source_.expect(now, stream.name_of(coming));
  }
  return true;
}

// A box's line goes to the film that it will show first.
bool Sender::yields(const Ride& ride) const {
  if (!hop_.to_boxes()) return false;
  return std::ranges::any_of(clients_.at(ride.receiver->id()).rides, [&](const Ride* other) {
    return other->has_backlog() && !other->starved && other->next() < ride.next();
  });
}

}  // namespace kvod::transport
