// The Sender's streams: blocks falling due, and multicast.

#include "protocol/transport/send/sender.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr BlockIndex kLookAhead = 2;
constexpr Duration kOverdue = 120ms;
constexpr Duration kLookAgain = 200ms;
// By then the box has shown the block as a gap, and wants the ones after it.
constexpr Duration kPatience = 4s;

std::size_t count_listeners(const Stream& stream) {
  return std::ranges::count_if(
      stream.rides, [&](const Ride& ride) { return ride.hears_group() && ride.owes(stream.head); });
}

Time first_shown(const Stream& stream) {
  Time first = kNever;
  for (const Ride& ride : stream.rides) {
    if (ride.owes(stream.head)) first = std::min(first, ride.shown_at(stream.head));
  }
  return first;
}

}  // namespace

void Sender::tick(Time now, Stream& stream) {
  const BlockIndex due = stream.due_until(now);
  Time again = kNever;
  while (stream.head < due && again == kNever) {
    if (count_listeners(stream) < 2) {
      release(now, stream, due);
    } else if (again = multicast_head(now, stream); again == kNever) {
      release(now, stream, stream.head + 1);
    }
  }
  regroup(now, stream);
  look_ahead(now, stream);
  if (again == kNever && !stream.rides.empty()) again = stream.due_at(stream.head);
  ticks_.put(stream, again);
}

// Returns when to try again, or kNever if the stream can move on.
Time Sender::multicast_head(Time now, Stream& stream) {
  Group& group = *stream.group;
  const wire::BlockRef block = source_.find(now, stream.name_of(stream.head));
  if (!block) {
    return await(now, stream, stream.head, std::max(stream.due_at(stream.head), group.sent_at));
  }
  // A backlog that is still in the queue has been turned away by the budget.
  const auto pressing = [&] { return first_shown(stream) <= now + kLeastLead; };
  if (in_turn_.next() != kNever && in_turn_.next() < first_shown(stream) && !pressing()) {
    group.due_at = group.waiting_since = kNever;
    return now + Outlet::kRetry;
  }

  Shipment shipment{{block, stream.purpose()}};
  const std::size_t listeners = count_listeners(stream);
  stream.parity.consult(parity_experience_, listeners);
  shipment.parity = stream.parity.packets_for(block->shape());
  group.wire_bytes = shipment.wire_bytes();
  // Lines are kept clear for the time at which a block is due, so only a late one finds them busy.
  group.waiting_since = std::min(group.waiting_since, now);
  group.due_at = group.room_at(now, group.wire_bytes);
  if (group.due_at > now) return group.due_at;
  if (!outlet_.affords(now, shipment, Urgency::kNormalPlay)) {
    ++counters_["budget_delayed_play"];
    // With its parity it is the larger, so backlogs would take each bit of room before it could.
    if (pressing()) backlogs_wait_until_ = now + Outlet::kRetry;
    return group.due_at = now + Outlet::kRetry;
  }
  group.sent_at = now;
  for (Receiver* hearer : group.hearers) hearer->carry(now, group.wire_bytes);
  outlet_.send(now, group.address, shipment, Urgency::kNormalPlay);

  stream.parity.sent(stream.head, block->shape(), listeners);
  for (Ride& ride : stream.rides) {
    if (!ride.hears_group()) continue;
    ride.mark_sent(now, stream.head);
    if (ride.multicast.until != stream.head) ride.multicast.from = stream.head;
    ride.multicast.until = stream.head + 1;
  }
  return kNever;
}

void Sender::release(Time now, Stream& stream, BlockIndex until) {
  stream.head = until;
  if (stream.group) stream.group->waiting_since = kNever;
  for (Ride& ride : stream.rides) {
    const bool had_backlog = ride.has_backlog();
    ride.released = std::max(ride.released, until);
    if (had_backlog) continue;
    ride.phase = stream.phase;
    begin_backlog(now, ride);
  }
}

// Only those who want a stream's next block are in its group, and only if there are several.
void Sender::regroup(Time now, Stream& stream) {
  const Time due_at = stream.due_at(stream.head);
  const auto wants = [&](const Ride& ride) { return due_at != kNever && ride.owes(stream.head); };
  const auto wanting = std::ranges::count_if(stream.rides, wants);
  outlet_.count_running(int{wanting > 0} - int{stream.running});
  stream.running = wanting > 0;

  if (wanting >= 2 && !stream.group) {
    if (groups_used_ < hop_.groups.count) free_groups_.push_front(hop_.groups[groups_used_++]);
    if (free_groups_.empty()) {
      ++counters_["groups_exhausted"];
      return;
    }
    const Seconds block = stream.timeline.block_length();
    stream.group =
        std::make_shared<Group>(Group{free_groups_.front(), block * hop_.stream_bytes()});
    stream.parity = {};
    free_groups_.pop_front();
  }
  if (!stream.group) return;
  // A block that is past its time keeps the one that it was last put off to.
  if (wanting < 2 || due_at > now || stream.group->due_at == kNever) {
    stream.group->due_at = wanting >= 2 ? due_at : kNever;
  }
  for (Ride& ride : stream.rides) {
    seat(ride, wanting >= 2 && wants(ride) && (ride.joined_in != 0 || may_join(now, ride)));
  }
  if (wanting < 2) free_groups_.push_back(std::exchange(stream.group, nullptr)->address);
}

// Shared blocks would get in the way of a box's first pictures, and of what it has just been sent.
bool Sender::may_join(Time now, const Ride& ride) const {
  if (!hop_.to_boxes()) return true;
  const auto starting = [](const Ride* each) { return each->starting > 0 && each->has_backlog(); };
  return ride.stream->group->due_at - kLineWindow >= now && ride.receiver->is_ours() &&
         std::ranges::none_of(clients_.at(ride.receiver->id()).rides, starting);
}

void Sender::seat(Ride& ride, bool member) {
  if (member == (ride.joined_in != 0)) return;
  const std::shared_ptr<Group>& group = ride.stream->group;
  if (member) {
    ride.receiver->join(group);
  } else {
    ride.receiver->leave(*group);
  }
  ride.joined_in = member ? ride.receiver->version() : 0;
  listener_.regrouped(*ride.receiver, group->address, member);
}

void Sender::look_ahead(Time now, Stream& stream) {
  if (stream.due_at(stream.head) == kNever) return;
  const BlockRange coming{stream.head, stream.head + kLookAhead};
  for (BlockIndex block = coming.from; block < coming.until; ++block) {
    const auto owes = [block](const Ride& ride) { return ride.owes(block); };
    if (!stream.expected.contains(block) && std::ranges::any_of(stream.rides, owes)) {
      source_.expect(now, stream.name_of(block));
    }
  }
  stream.expected = coming;
}

// Returns when to look for a missing block again, or kNever to go on without it.
Time Sender::await(Time now, const Stream& stream, BlockIndex block, Time needed_at) {
  if (now >= needed_at + kPatience) {
    ++counters_["block_given_up"];
    return kNever;
  }
  const wire::BlockName name = stream.name_of(block);
  waiters_.add(now, name, stream.id);
  if (now < needed_at + kOverdue) return needed_at + kOverdue;
  source_.overdue(now, name);
  return now + kLookAgain;
}

}  // namespace kvod::transport
