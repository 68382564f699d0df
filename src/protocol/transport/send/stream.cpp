#include "protocol/transport/send/stream.h"

#include <cmath>
#include <ranges>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;
using std::views::values;

// So long before a block falls due, the source is told of it and its riders join the group.
constexpr Seconds kNotice = 0.9;
// From telling a receiver to join until the network can be relied on to bring it the group.
constexpr Duration kJoinTime = 80ms;
constexpr Duration kLatestJoin = 250ms;
// A block waits this long for a crowd that is joining, rather than go to each of them.
constexpr Duration kCrowdWait = 150ms;
constexpr std::ptrdiff_t kCrowd = 4;
constexpr Duration kLookAgain = 20ms;
constexpr Duration kDrainPoll = 250ms;

}  // namespace

bool Stream::Ride::hears_group(Time now) const {
  const Receiver& receiver = flow.receiver();
  return joined_in != 0 && now >= joined_at + kJoinTime && receiver.has_seen(joined_in) &&
         receiver.hears_groups;
}

Stream::Stream(Time now, Surroundings& around, const Course& course)
    : around_(around), course_(course), head_(due_until(course.timeline, course.phase, now)) {}

bool Stream::ride(Time now, sharing::RiderId rider, PrivateFlow& flow, const BlockSet& blocks) {
  release_due(now);
  const auto [entry, is_new] = rides_.try_emplace(rider, flow, course_);
  Ride& ride = entry->second;
  if (is_new) flow.attach(ride.backlog);
  set_wanted(ride, blocks & BlockRange{0, closed_ ? head_ : course_.timeline.blocks()});

  const BlockSet due = (ride.wanted & BlockRange{0, head_}) - ride.had;
  if (due.empty()) return is_new;
  ride.backlog.add(due);
  // The stream runs from now on, and not only once its next block falls due.
  if (now >= leased_until_ && ride.wanted.contains(head_)) {
    payee_ = &ride;
    flow.play_lease().grant(course_.stream, course_.rate, leased_until_ = course_.due_at(head_),
                            {});
  }
  around_.scheduler.wake(flow);
  return is_new;
}

void Stream::set_wanted(Ride& ride, const BlockSet& blocks) const {
  ride.had.insert(ride.wanted & BlockRange{0, head_});
  ride.wanted = blocks;
}

void Stream::remove(Time now, sharing::RiderId rider) {
  Ride& ride = rides_.at(rider);
  seat(now, ride, false);
  ride.flow.detach(ride.backlog);
  ride.flow.play_lease().revoke(course_.stream);
  if (payee_ == &ride) {
    payee_ = nullptr;
    leased_until_ = now;
  }
  rides_.erase(rider);
}

void Stream::close(Time now) {
  release_due(now);
  closed_ = true;
  for (Ride& ride : values(rides_)) set_wanted(ride, {});
}

Stream::Outcome Stream::advance(Time now) {
  if (awaits_crowd(now)) return {now + kLookAgain};
  release_due(now);
  Outcome outcome{regroup(now)};
  look_ahead(now);

  bool reaches_end = false;
  bool draining = group_ != nullptr;
  for (const auto& [rider, ride] : rides_) {
    reaches_end |= ride.wanted.hull().until == course_.timeline.blocks();
    if (!ride.wanted.empty()) continue;
    if (ride.backlog.empty() && ride.joined_in == 0) {
      outcome.finished.push_back(rider);
    } else {
      draining = true;
    }
  }
  const BlockIndex next = next_wanted();
  running_ = next != kLastBlock && course_.due_at(next - 1) <= now + kTick;
  if (next != kLastBlock) {
    course_.purpose = reaches_end ? wire::Purpose::kService : wire::Purpose::kInteraction;
    const BlockIndex unnoticed = coming(now).until;
    outcome.again = std::min(outcome.again, course_.due_at(next));
    if (unnoticed < course_.timeline.blocks()) {
      outcome.again = std::min(outcome.again, notice_at(std::max(next, unnoticed)));
    }
  }
  if (draining && !running_) outcome.again = std::min(outcome.again, now + kDrainPoll);
  return outcome;
}

BlockIndex Stream::next_wanted() const {
  BlockIndex next = kLastBlock;
  for (const Ride& ride : values(rides_)) {
    next = std::min(next, ride.wanted.first_present(head_));
    if (next == head_) break;
  }
  return next;
}

// When a block is near enough for the source to be told of it, and for its riders to join.
Time Stream::notice_at(BlockIndex block) const {
  const double blocks = std::ceil(kNotice / course_.timeline.block_length());
  return course_.due_at(block - std::max(2, static_cast<BlockIndex>(blocks)));
}

BlockRange Stream::coming(Time now) const {
  BlockRange blocks{head_, head_};
  while (blocks.until < course_.timeline.blocks() && notice_at(blocks.until) <= now) ++blocks.until;
  return blocks;
}

void Stream::release_due(Time now) {
  const BlockIndex due = due_until(course_.timeline, course_.phase, now);
  while (head_ < due) {
    head_ = std::min(next_wanted(), due);
    if (head_ < due) release(now, head_++);
  }
}

// Without a group, the lease goes to a rider who has done as it was told, or else stays where it
// was. So a box that never confirms its groups cannot take it from another.
void Stream::release(Time now, BlockIndex block) {
  // Those who were not in the group when it was held up do not wait for it.
  const bool late = group_ && group_->is_in_arrears(now);
  const auto hears = [&](const Ride& ride) {
    return ride.wanted.contains(block) && ride.hears_group(now) && (!late || awaits_group(ride));
  };
  const bool shared =
      std::ranges::distance(values(rides_) | std::views::filter(hears) | std::views::take(2)) == 2;
  const auto claim = [&](const Ride& ride) {
    const Receiver& receiver = ride.flow.receiver();
    return std::tuple(hears(ride), receiver.has_seen(receiver.version()), &ride == payee_);
  };
  Ride* payee = nullptr;
  for (Ride& ride : values(rides_)) {
    if (shared && hears(ride)) {
      ride.multicast = {ride.multicast.until == block ? ride.multicast.from : block, block + 1};
    } else if (ride.wanted.contains(block)) {
      ride.backlog.add(BlockRange{block, block + 1});
      around_.scheduler.wake(ride.flow);
      if (!shared && (payee == nullptr || claim(ride) > claim(*payee))) payee = &ride;
    }
  }
  payee_ = payee;
  leased_until_ = course_.due_at(block + 1);
  if (payee != nullptr) {
    return payee->flow.play_lease().grant(course_.stream, course_.rate, leased_until_);
  }
  group_->add(block, leased_until_);
  around_.scheduler.wake(*group_);
}

bool Stream::awaits_crowd(Time now) const {
  const Time due = course_.due_at(head_);
  if (!group_ || now < due || now >= due + kCrowdWait) return false;
  const auto joining = [&](const Ride& ride) {
    return ride.joined_in != 0 && now < ride.joined_at + kCrowdWait && !ride.hears_group(now) &&
           ride.wanted.contains(head_);
  };
  const std::ptrdiff_t crowd = std::ranges::count_if(values(rides_), joining);
  return crowd >= kCrowd && 2 * crowd > std::ssize(rides_);
}

void Stream::look_ahead(Time now) {
  const BlockIndex until = coming(now).until;
  for (BlockIndex block = std::max(head_, expected_until_); block < until; ++block) {
    const auto wants = [block](const Ride& ride) { return ride.wanted.contains(block); };
    if (std::ranges::none_of(values(rides_), wants)) continue;
    around_.depot.source.expect(now, course_.name_of(block));
    expected_until_ = block + 1;
  }
}

// Only those who are about to want a block are in the group, and only if there are several.
// Returns when to look again at those who have been put off.
Time Stream::regroup(Time now) {
  Time again = kNever;
  const BlockRange soon = coming(now);
  const auto nears = [soon](const Ride& ride) { return ride.wanted.intersects(soon); };
  const bool shared = std::ranges::count_if(values(rides_), nears) >= 2 && form_group();
  if (!group_) return again;
  // A group would slow down a box's first pictures, so it joins no sooner than it must. Its line
  // has room for only so many.
  const auto may_join = [&](const Ride& ride) {
    if (!around_.hop.to_boxes()) return true;
    const Time needed_at = course_.due_at(ride.wanted.first_present(head_));
    if (ride.flow.is_starting(now) && needed_at > now + kLatestJoin) {
      again = now + kLookAgain;
      return false;
    }
    return ride.flow.receiver().line.has_room_for_group(now);
  };
  bool needed = shared;
  for (Ride& ride : values(rides_)) {
    const bool stays = awaits_group(ride);
    needed |= stays;
    seat(now, ride, stays || (shared && nears(ride) && (ride.joined_in != 0 || may_join(ride))));
  }
  if (!needed) dissolve_group();
  return again;
}

bool Stream::form_group() {
  if (group_) return true;
  const std::optional<Address> address = around_.groups.take();
  if (!address) {
    ++around_.depot.counters["groups_exhausted"];
    return false;
  }
  group_ =
      std::make_unique<GroupFlow>(around_.hop, around_.depot, course_, *address, around_.experience,
                                  std::bind_front(&Stream::hearers_of, this));
  return true;
}

void Stream::dissolve_group() {
  if (group_) around_.groups.give_back(group_->to());
  group_.reset();
}

bool Stream::awaits_group(const Ride& ride) const {
  return ride.joined_in != 0 && group_->backlog().blocks().intersects(ride.multicast);
}

void Stream::seat(Time now, Ride& ride, bool member) {
  if (member == (ride.joined_in != 0)) return;
  Receiver& receiver = ride.flow.receiver();
  if (member) {
    receiver.join(group_->load());
  } else {
    receiver.leave(now, *group_->load());
  }
  ride.joined_in = member ? receiver.version() : 0;
  ride.joined_at = now;
  around_.listener.regrouped(receiver, group_->to(), member);
}

std::vector<Receiver*> Stream::hearers_of(BlockIndex block) const {
  std::vector<Receiver*> hearers;
  for (const Ride& ride : values(rides_)) {
    if (ride.multicast.contains(block)) hearers.push_back(&ride.flow.receiver());
  }
  return hearers;
}

bool Stream::trim_ask(Time now, sharing::RiderId rider, BlockIndex block,
                      PacketList& packets) const {
  const Ride& ride = rides_.at(rider);
  if (group_ && ride.multicast.contains(block)) return group_->backlog().trim(now, block, packets);
  const bool held = block >= head_ && ride.wanted.contains(block) && course_.due_at(block) <= now;
  return !held && ride.backlog.trim(now, block, packets);
}

void Stream::note_loss(sharing::RiderId rider, BlockIndex block, std::size_t packets) {
  const Ride& ride = rides_.at(rider);
  if (!group_ || packets == 0 || !ride.multicast.contains(block)) return;
  group_->parity().asked(ride.flow.receiver().id(), block, packets);
}

bool Stream::share_repair(Time now, sharing::RiderId rider, BlockIndex block, PacketList& packets) {
  if (!around_.hop.to_boxes() || sharers(rider, block) < SharedRepair::kFewestAskers ||
      !rides_.at(rider).hears_group(now)) {
    return true;
  }
  const wire::BlockName name = course_.name_of(block);
  SharedRepair& repair = group_->repair();
  const wire::BlockRef film = around_.depot.source.find(now, name);
  if (const auto* askers =
          film ? repair.count(now, film, rider, packets, rides_.size()) : nullptr) {
    ++around_.depot.counters["repairs_shared"];
    around_.scheduler.wake(repair);
    for (auto& [id, ride] : rides_) {
      if (!askers->contains(id) || !ride.hears_group(now)) continue;
      ride.flow.trim_ask(name, [&](PacketList& asked) { return repair.trim(now, block, asked); });
    }
  }
  return repair.trim(now, block, packets);
}

std::size_t Stream::sharers(sharing::RiderId rider, BlockIndex block) const {
  return group_ && rides_.at(rider).multicast.contains(block) ? rides_.size() : 1;
}

void Stream::list_awaited(std::vector<BlockRange>& ranges) const {
  const auto list = [&](const Backlog& backlog) {
    ranges.insert(ranges.end(), backlog.blocks().begin(), backlog.blocks().end());
  };
  if (running_) ranges.push_back({head_, head_ + 1});
  if (group_) list(group_->backlog());
  for (const Ride& ride : values(rides_)) list(ride.backlog);
}

}  // namespace kvod::transport
