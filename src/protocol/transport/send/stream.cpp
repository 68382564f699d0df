#include "protocol/transport/send/stream.h"

#include <cmath>
#include <ranges>

#include "base/core/error.h"
#include "base/core/prefetch.h"
#include "protocol/transport/lane/line.h"
#include "protocol/transport/lane/shared_repair.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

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
// A ride's last block may be a large one, and may have had to wait its turn.
constexpr Duration kGrace = 500ms;
// No block that came from its source in time is still going out so long after the next fell due.
constexpr Duration kArrears = 400ms;
constexpr Duration kArrearsPoll = 100ms;
// A block falls due a lead before it is shown, and its box stalls for 1.8 s at most.
constexpr Seconds kStaleAfter = sharing::kLead + 1.8;
// An advance may walk all the riders, and in a storm some change in every tick. So a stream rests a
// tick for so many of them.
constexpr std::ptrdiff_t kRidersForATick = 200;
constexpr Duration kLongestRest = 40ms;

// It stops at the second, where a view that takes two would look on for a third.
template <typename Rides, typename Test>
bool are_several(const Rides& rides, const Test& test) {
  int found = 0;
  return std::ranges::any_of(rides, [&](const auto& ride) { return test(ride) && ++found == 2; });
}

}  // namespace

bool Stream::Ride::hears_group(Time now) const {
  const Receiver& receiver = rider.receiver;
  return joined_in != 0 && now >= joined_at + kJoinTime && receiver.has_seen(joined_in) &&
         receiver.hears_groups();
}

Stream::Group::Group(Depot& depot, LaneIndex lane, const Course& course, Address its_address,
                     double bytes_per_s)
    : Receiver::Group{{}, its_address, std::make_shared<GroupLoad>(bytes_per_s)},
      backlog(depot, lane, course, nullptr) {
  id = backlog.id();
}

Stream::Stream(Time now, Surroundings& around, const Course& course, const Timeline& timeline)
    : around_(around),
      course_(course),
      timeline_(timeline),
      head_(due_until(timeline, course.phase, now)) {}

Stream::Ride& Stream::ride_of(sharing::RiderId rider) const {
  const auto seat = rides_.find(rider);
  ensure(seat != rides_.end(), "the rider is on the stream");
  return *seat->second;
}

template <typename Visit>
void Stream::visit_unsettled(const Visit& visit) const {
  if (!knows_the_unsettled()) {
    std::ranges::for_each(rides(), visit);
    return;
  }
  for (const sharing::RiderId rider : unsettled_) {
    if (const auto seat = rides_.find(rider); seat != rides_.end()) visit(*seat->second);
  }
}

bool Stream::ride(Time now, Rider& rider, const BlockSet& blocks) {
  release_due(now);
  const auto [seat, is_new] = rides_.try_emplace(rider.id);
  if (is_new) seat->second = std::make_unique<Ride>(rider, around_.depot, course_);
  Ride& ride = *seat->second;
  if (is_new) {
    note_first_ride();
    ride.boarded_at = now;
    rider.rides.push_back(&ride.backlog);
    around_.depot.lanes.post(rider.lane, order::OpenRide{ride.backlog.id(), rider.id, course_});
  }
  set_wanted(ride, blocks & BlockRange{0, closed_ ? head_ : timeline_.blocks()});
  if (knows_the_unsettled()) unsettled_.push_back(rider.id);

  const BlockSet due = (ride.wanted & BlockRange{0, head_}) - ride.had;
  if (due.empty()) return is_new;
  // The stream runs from now on, and not only once its next block falls due.
  std::optional<order::Grant> lease;
  if (now >= leased_until_ && ride.wanted.contains(head_)) {
    payee_ = &ride;
    lease = grant(ride.backlog, course_.due_at(head_), {});
  }
  ride.backlog.add(now, due, lease);
  return is_new;
}

order::Grant Stream::grant(const Consignment& payee, Time until, Duration grace) {
  leased_until_ = until;
  around_.shares.book(payee.id().lane, course_.rate, until);
  return {until, grace};
}

void Stream::set_wanted(Ride& ride, const BlockSet& blocks) const {
  ride.had.insert(ride.wanted & BlockRange{0, head_});
  ride.wanted = blocks;
}

void Stream::remove(Time now, sharing::RiderId rider) {
  Ride& ride = ride_of(rider);
  seat(now, ride, false);
  ride.rider.rides.erase(std::ranges::find(ride.rider.rides, &ride.backlog));
  around_.depot.lanes.post(ride.rider.lane, order::CloseRide{ride.backlog.id()});
  if (payee_ == &ride) {
    payee_ = nullptr;
    leased_until_ = now;
  }
  rides_.erase(rider);
  note_first_ride();
}

void Stream::note_first_ride() {
  first_seat_ = rides_.empty() ? nullptr : &*rides_.begin();
  first_ride_ = rides_.empty() ? nullptr : rides_.begin()->second.get();
}

void Stream::close(Time now) {
  release_due(now);
  closed_ = true;
  settled_for_ = {};
  for (Ride& ride : rides()) set_wanted(ride, {});
}

void Stream::prefetch() const {
  kvod::prefetch(&timeline_, sizeof timeline_);
  if (first_ride_ != nullptr) {
    kvod::prefetch(first_seat_, sizeof(decltype(rides_)::value_type));
    kvod::prefetch(first_ride_, sizeof(Ride));
  }
  around_.depot.source.prefetch(course_.name_of(head_));
}

Stream::Outcome Stream::advance(Time now) {
  advanced_at_ = now;
  if (awaits_crowd(now)) return {again_ = now + kLookAgain};
  release_due(now);
  skip_what_nobody_can_use(now);
  if (around_.shares.is_rationed()) skip_stale_backlogs(now);
  Outcome outcome{regroup(now)};
  if (is_in_arrears(now)) outcome.again = std::min(outcome.again, now + kArrearsPoll);
  look_ahead(now);

  const bool reaches_end = std::ranges::any_of(
      rides(), [this](const Ride& ride) { return ride.wanted.hull().until == timeline_.blocks(); });
  bool draining = group_ != nullptr;
  visit_unsettled([&](const Ride& ride) {
    if (!ride.wanted.empty()) return;
    if (ride.backlog.empty() && ride.joined_in == 0) {
      outcome.finished.push_back(ride.rider.id);
    } else {
      draining = true;
    }
  });
  const BlockIndex next = next_wanted();
  running_ = next != kLastBlock && course_.due_at(next - 1) <= now + kTick;
  if (next != kLastBlock) {
    course_.purpose = reaches_end ? wire::Purpose::kService : wire::Purpose::kInteraction;
    const BlockIndex unnoticed = coming(now).until;
    outcome.again = std::min(outcome.again, course_.due_at(next));
    if (unnoticed < timeline_.blocks()) {
      outcome.again = std::min(outcome.again, notice_at(std::max(next, unnoticed)));
    }
  }
  if (draining && !running_) outcome.again = std::min(outcome.again, now + kDrainPoll);
  again_ = outcome.again;
  return outcome;
}

Time Stream::review_at() const {
  const Duration rest =
      std::min<Duration>(kTick * (std::ssize(rides_) / kRidersForATick), kLongestRest);
  return std::min(again_, advanced_at_ + rest);
}

BlockIndex Stream::next_wanted() const {
  BlockIndex next = kLastBlock;
  for (const Ride& ride : rides()) {
    next = std::min(next, ride.wanted.first_present(head_));
    if (next == head_) break;
  }
  return next;
}

// When a block is near enough for the source to be told of it, and for its riders to join.
Time Stream::notice_at(BlockIndex block) const {
  const double blocks = std::ceil(kNotice / timeline_.block_length());
  return course_.due_at(block - std::max(2, static_cast<BlockIndex>(blocks)));
}

BlockRange Stream::coming(Time now) const {
  BlockRange blocks{head_, head_};
  while (blocks.until < timeline_.blocks() && notice_at(blocks.until) <= now) ++blocks.until;
  return blocks;
}

void Stream::release_due(Time now) {
  const BlockIndex due = due_until(timeline_, course_.phase, now);
  while (head_ < due) {
    head_ = std::min(next_wanted(), due);
    if (head_ < due) release(now, head_++);
  }
}

// Without a group, the lease goes to a rider who has done as it was told, or else stays where it
// was. So a box that never confirms its groups cannot take it from another.
void Stream::release(Time now, BlockIndex block) {
  // Those who were not in the group when it was held up do not wait for it.
  const bool late = is_in_arrears(now);
  // A node that rations its film has no time for copies, nor to read every box's confirmation.
  const bool trusts = around_.shares.is_rationed() && around_.hop.to_boxes();
  const auto hears = [&](const Ride& ride) {
    if (!ride.wanted.contains(block)) return false;
    if (trusts) return ride.joined_in != 0 && ride.rider.receiver.hears_groups();
    return ride.hears_group(now) && (!late || awaits_group(ride));
  };
  const bool shared = are_several(rides(), hears);
  const auto claim = [&](const Ride& ride) {
    const Receiver& receiver = ride.rider.receiver;
    return std::tuple(hears(ride), receiver.has_seen(receiver.version()), &ride == payee_);
  };
  const Ride* payee = nullptr;
  for (const Ride& ride : rides()) {
    if (shared) break;
    if (ride.wanted.contains(block) && (payee == nullptr || claim(ride) > claim(*payee))) {
      payee = &ride;
    }
  }
  payee_ = payee;
  const Seconds wait =
      shared ? wait_of(now, group_->backlog) : wait_of(now, payee->backlog, payee->boarded_at);
  around_.depot.arrears.note(now, wait / sharing::kLead);
  const BlockRange one{block, block + 1};
  const order::Grant lease =
      grant(shared ? group_->backlog : payee->backlog, course_.due_at(block + 1), kGrace);
  std::size_t hearers = 0;
  for (Ride& ride : rides()) {
    if (shared && hears(ride)) {
      ride.multicast = {ride.multicast.until == block ? ride.multicast.from : block, block + 1};
      ++hearers;
    } else if (ride.wanted.contains(block)) {
      ride.backlog.add(now, one, &ride == payee ? std::optional(lease) : std::nullopt);
    }
  }
  if (!shared) return;
  group_->backlog.add(now, one, lease, hearers);
  if (group_->trains) choose_trains(now);
}

// Beside long trains a box's private film goes in short ones, which would undo the gain.
void Stream::choose_trains(Time now) {
  const auto needs_its_queue = [](const Ride& ride) {
    return ride.joined_in != 0 && (ride.rider.rides.size() > 1 || !ride.backlog.empty() ||
                                   !ride.rider.receiver.takes_long_trains());
  };
  TrainLength& trains = *group_->trains;
  std::ranges::any_of(rides(), needs_its_queue) ? trains.shorten(now) : trains.lengthen(now);
}

// The group's source has held it up, and a block that is added now would be late too.
bool Stream::is_in_arrears(Time now) const {
  return group_ && !group_->backlog.empty() &&
         now > course_.due_at(group_->backlog.first() + 1) + kArrears;
}

void Stream::skip_what_nobody_can_use(Time now) {
  while (is_in_arrears(now)) {
    const BlockIndex block = group_->backlog.first();
    const auto can_use = [&](const Ride& ride) {
      return ride.multicast.contains(block) &&
             !course_.is_too_late(now, block, ride.rider.receiver.picture());
    };
    if (std::ranges::any_of(rides(), can_use)) return;
    group_->backlog.skip_first();
  }
}

// For how long the backlog's first block could have been sent.
Seconds Stream::wait_of(Time now, const Consignment& backlog, Time boarded_at) const {
  if (backlog.empty() || course_.phase == Phase::already()) return 0;
  return to_seconds(now - std::max(boarded_at, course_.due_at(backlog.first())));
}

bool Stream::is_rationed_at_server() const {
  return around_.shares.is_rationed() && !around_.hop.to_boxes();
}

void Stream::skip_stale_backlogs(Time now) {
  for (Ride& ride : rides()) {
    const Seconds wait = wait_of(now, ride.backlog, ride.boarded_at);
    if (ride.wanted.empty() && wait >= sharing::kLead &&
        course_.shown_at(ride.backlog.first(), picture_of(ride)) <= now) {
      // Its picture has come, and no film follows it that a box would stall for.
      ++around_.depot.counters["backlogs_stale"];
      ride.backlog.skip_to(head_);
    } else if (wait >= kStaleAfter) {
      skip_to_a_lead(now, ride.backlog, picture_of(ride));
    }
  }
  if (!group_ || wait_of(now, group_->backlog) < kStaleAfter) return;
  std::vector<Phase> pictures;
  for (const Ride& ride : rides()) {
    if (awaits_group(ride)) pictures.push_back(picture_of(ride));
  }
  if (pictures.empty()) return;
  const auto middle = pictures.begin() + std::ssize(pictures) / 2;
  std::ranges::nth_element(pictures, middle);
  skip_to_a_lead(now, group_->backlog, *middle);
}

// A server knows no picture, and takes it to be as near as it may be.
Phase Stream::picture_of(const Ride& ride) const {
  return ride.rider.receiver.picture().value_or(course_.phase - sharing::kLead);
}

// A lease only keeps up, so film that the picture has passed would stay behind it for good.
void Stream::skip_to_a_lead(Time now, Consignment& backlog, Phase picture) {
  if (course_.shown_at(backlog.first(), picture) >= now) return;
  const BlockIndex with_a_lead =
      std::min(head_ - 1, course_.unshown(now + to_duration(sharing::kLead), picture));
  if (with_a_lead <= backlog.first()) return;
  ++around_.depot.counters["backlogs_stale"];
  skipped_ = {backlog.first(), with_a_lead};
  backlog.skip_to(with_a_lead);
}

bool Stream::awaits_crowd(Time now) const {
  const Time due = course_.due_at(head_);
  if (!group_ || now < due || now >= due + kCrowdWait) return false;
  const auto joining = [&](const Ride& ride) {
    return ride.joined_in != 0 && now < ride.joined_at + kCrowdWait && !ride.hears_group(now) &&
           ride.wanted.contains(head_);
  };
  const std::ptrdiff_t crowd = std::ranges::count_if(rides(), joining);
  return crowd >= kCrowd && 2 * crowd > std::ssize(rides_);
}

void Stream::look_ahead(Time now) {
  const BlockIndex until = coming(now).until;
  for (BlockIndex block = std::max(head_, expected_until_); block < until; ++block) {
    // What is read ahead for a ride that is behind would be dropped unsent, and read again.
    const auto wants = [&](const Ride& ride) {
      return ride.wanted.contains(block) &&
             (!is_rationed_at_server() || ride.backlog.blocks().size() <= 1);
    };
    if (std::ranges::none_of(rides(), wants)) continue;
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
  const bool shared = are_several(rides(), nears) && form_group();
  if (!shared || soon != settled_for_) settled_for_ = {};
  if (!group_) return again;
  // A group would slow down a box's first pictures, so it joins no sooner than it must. Its line
  // has room for only so many.
  const auto may_join = [&](const Ride& ride) {
    if (!around_.hop.to_boxes()) return true;
    const Time needed_at = course_.due_at(ride.wanted.first_present(head_));
    if (ride.rider.start.is_awaited(now) && needed_at > now + kLatestJoin) {
      again = now + kLookAgain;
      return false;
    }
    return ride.rider.receiver.free_groups(now) > 0;
  };
  bool needed = shared;
  std::ranges::sort(unsettled_);
  unsettled_.erase(std::ranges::unique(unsettled_).begin(), unsettled_.end());
  std::vector<sharing::RiderId> unsettled;
  visit_unsettled([&](Ride& ride) {
    const bool stays = awaits_group(ride);
    const bool shares = shared && nears(ride) && (ride.joined_in != 0 || may_join(ride));
    needed |= stays;
    seat(now, ride, stays || shares);
    if (shared && !(shares && ride.backlog.empty())) unsettled.push_back(ride.rider.id);
  });
  unsettled_ = std::move(unsettled);
  if (shared) settled_for_ = soon;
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
  LaneSet& lanes = around_.depot.lanes;
  const auto lane = static_cast<LaneIndex>(around_.groups_formed++ % lanes.size());
  group_ = std::make_unique<Group>(around_.depot, lane, course_, *address,
                                   GroupLoad::kUsualSpeed * around_.hop.bytes_at(course_.rate));
  lanes.post_to_all(order::OpenGroup{group_->id, *address, course_});
  if (suits_long_trains(around_.hop, course_.rate)) group_->trains.emplace(lanes, group_->id);
  return true;
}

void Stream::dissolve_group() {
  if (!group_) return;
  around_.groups.give_back(group_->address);
  around_.depot.lanes.post_to_all(order::CloseGroup{group_->id});
  group_->load->bytes_per_s = 0;
  group_.reset();
}

bool Stream::awaits_group(const Ride& ride) const {
  return ride.joined_in != 0 && group_->backlog.blocks().intersects(ride.multicast);
}

void Stream::seat(Time now, Ride& ride, bool member) {
  if (member == (ride.joined_in != 0)) return;
  Receiver& receiver = ride.rider.receiver;
  if (member) {
    receiver.join(now, *group_);
  } else {
    receiver.leave(now, *group_);
  }
  if (const LineCapacity line = receiver.line(); member && line.is_narrow()) {
    around_.depot.lanes.post(group_->id.lane, order::FitGroup{group_->id, line});
  }
  ride.joined_in = member ? receiver.version() : 0;
  ride.joined_at = now;
  around_.listener.regrouped(receiver, group_->address, member);
}

bool Stream::route(Time now, sharing::RiderId rider, order::Ask& ask, bool congested) {
  const Ride& ride = ride_of(rider);
  const BlockIndex block = ask.name.index;
  if (ask.packets.empty() && around_.shares.is_rationed() && skipped_.contains(block)) return false;
  if (!group_ || !ride.multicast.contains(block)) {
    const bool held = block >= head_ && ride.wanted.contains(block) && course_.due_at(block) <= now;
    if (held || ride.backlog.is_still_to_send(block, ask.packets)) return false;
    if (ride.backlog.is_under_way(block)) ask.stops.push_back({ride.backlog.id()});
    return true;
  }
  if (group_->backlog.is_still_to_send(block, ask.packets)) return false;
  ask.weight.sharers = std::max(ask.weight.sharers, rides_.size());
  const bool may_share = around_.hop.to_boxes() && rides_.size() >= SharedRepair::kFewestAskers &&
                         ride.hears_group(now);
  if (may_share) ask.block = around_.depot.source.find(now, ask.name);
  ask.stops.push_back(
      {group_->id, may_share ? static_cast<std::uint32_t>(rides_.size()) : 0, !congested});
  return true;
}

bool Stream::has_just_sent(sharing::RiderId rider, BlockIndex block) const {
  const Ride& ride = ride_of(rider);
  const bool by_group = group_ && ride.multicast.contains(block);
  return (by_group ? group_->backlog : ride.backlog).is_under_way(block);
}

void Stream::share_out(const report::GroupBegan& began) {
  if (!group_ || group_->id != began.group) return;
  std::vector<Receiver*> hearers;
  for (const Ride& ride : rides()) {
    if (ride.multicast.contains(began.block)) hearers.push_back(&ride.rider.receiver);
  }
  if (hearers.empty()) return;
  const double part = static_cast<double>(began.parity) / static_cast<double>(hearers.size());
  for (Receiver* hearer : hearers) {
    hearer->losses.add_film(static_cast<double>(began.shape.packets()));
    hearer->losses.parity += part;
    hearer->note_sent(course_);
  }
  if (began.parity == 0) return;
  LaneSet& lanes = around_.depot.lanes;
  const double bytes = part * static_cast<double>(began.shape.payload());
  std::vector charges(lanes.size(), order::ChargeParity{began.group, began.block, bytes});
  for (const Receiver* hearer : hearers) charges[hearer->lane()].hearers.push_back(hearer->id());
  for (LaneIndex lane = 0; lane < lanes.size(); ++lane) {
    if (!charges[lane].hearers.empty()) lanes.post(lane, std::move(charges[lane]));
  }
}

void Stream::list_awaited(std::vector<BlockRange>& ranges) const {
  const auto list = [&](const Consignment& backlog) {
    ranges.insert(ranges.end(), backlog.blocks().begin(), backlog.blocks().end());
  };
  if (running_) ranges.push_back({head_, head_ + 1});
  if (group_) list(group_->backlog);
  visit_unsettled([&](const Ride& ride) { list(ride.backlog); });
}

}  // namespace kvod::transport
