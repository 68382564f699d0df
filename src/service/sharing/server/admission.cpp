#include "service/sharing/server/admission.h"

#include <ranges>

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

constexpr double kPoolShare = 0.03;
constexpr Duration kReviewEvery = 1s;
constexpr Duration kAsksAgainWithin = 400ms;

}  // namespace

double server_ceiling(const ServerLimits& limits) {
  capacity::Budget budget(limits.streams, kPoolShare);
  if (limits.servers > 1)
    budget.keep_for_failure(budget.ceiling(Priority::kFailover) / limits.servers);
  return budget.ceiling(Priority::kNewcomer);
}

Admission::Admission(ServerLimits limits, const Schedule& schedule, Streams& transport,
                     ServerEffects& effects)
    : schedule_(schedule),
      transport_(transport),
      effects_(effects),
      budget_(limits.streams, kPoolShare) {
  kept_until_.fill(Time::min());
  set_limits(limits);
}

void Admission::set_limits(const ServerLimits& limits) {
  limits_ = limits;
  budget_.set_streams(limits.streams);
  budget_.keep_for_failure(room_for_a_server());
  review_at_ = {};
}

void Admission::node_up(AccessId node) {
  nodes_[node] = {};
  effects_.send(node, load());
}

void Admission::count_scan(Time now, AccessId id, int change) {
  Node& node = nodes_.at(id);
  node.scans += change;
  transport_.lease_asks(now, rider_of(id), node.repair.rate() + node.scans);
}

std::optional<Denied::Reason> Admission::objection(Time now, AccessId node, Priority priority,
                                                   double before, bool starts) {
  nodes_.at(node).owed_load = true;
  const bool takes_more = budget_.reserved() > before;
  const bool outranked = std::ranges::any_of(kept_until_ | std::views::take(raw(priority)),
                                             [now](Time until) { return now < until; });
  std::optional<Denied::Reason> reason;
  if (!budget_.admits(priority, before)) {
    reason = Denied::Reason::kFull;
  } else if (budget_.is_overdrawn() || (starts && !budget_.can_start()) ||
             (outranked && (takes_more || starts))) {
    reason = Denied::Reason::kBusy;
  }
  if (reason && priority != Priority::kNewcomer) {
    kept_until_[raw(priority)] = now + kAsksAgainWithin;
  }
  return reason;
}

// A dead server's load spreads over all the others, but a title's spreads over its other holders
// alone, and each of them runs about as many of its streams as this one.
double Admission::room_for_a_server() const {
  if (limits_.servers < 2) return 0;
  double room = budget_.ceiling(Priority::kFailover) / limits_.servers;
  for (const auto& [title, streams] : schedule_.by_title()) {
    const auto count = static_cast<double>(streams.size());
    if (count <= room) continue;
    const std::size_t copies = effects_.copies_of(title);
    if (copies > 1) room = std::max(room, count / static_cast<double>(copies - 1));
  }
  return std::min(room, budget_.ceiling(Priority::kFailover) / 2);
}

absl::flat_hash_map<AccessId, Admission::Census> Admission::take_census(Time now) const {
  absl::flat_hash_map<AccessId, Census> census;
  for (const auto& [id, stream] : schedule_.all()) {
    const BlockIndex next = stream.coming(now).from;
    const AccessId first = stream.subscribers.front().node;
    bool sending = false;
    bool alone = true;
    for (const Subscriber& subscriber : stream.subscribers) {
      alone = alone && subscriber.node == first;
      if (!subscriber.blocks.contains(next)) continue;
      sending = true;
      ++census[subscriber.node].riding;
    }
    if (sending && alone) ++census[first].alone;
  }
  return census;
}

void Admission::review(Time now) {
  review_at_ = now + kReviewEvery;
  absl::flat_hash_map<AccessId, Census> census = take_census(now);
  double room = room_for_a_server();
  for (auto& [id, node] : nodes_) {
    // When a node dies its buffer is lost, and each of its viewers needs a stream for a while.
    room = std::max(room, node.exposure / limits_.servers - census[id].alone);
    const double old = node.repair.rate();
    const double free = std::min(budget_.free_for(Priority::kFailover),
                                 budget_.streams() - budget_.reserved() - budget_.starting());
    const double feeds = census[id].riding + node.scans;
    const double wanted = feeds > 0 ? node.repair_share * (feeds + 1) : 0;
    node.repair = budget_.book({std::min(wanted, old + std::max(0.0, free - 0.001))});
    if (node.repair.rate() != old) count_scan(now, id, 0);
  }
  budget_.keep_for_failure(room);
  waiting_ = std::ranges::max(kept_until_) > now;
  tell_load();
}

Load Admission::load() const {
  return {budget_.reserved() + budget_.starting(), budget_.streams(),
          std::max(0.0, budget_.free_for(Priority::kNewcomer)), waiting_};
}

void Admission::tell_load() {
  constexpr double kSmallChange = 0.03;
  const Load load = this->load();
  const bool news =
      load.waiting != told_.waiting || load.capacity != told_.capacity ||
      (load.for_newcomers < 1) != (told_.for_newcomers < 1) ||
      std::abs(load.for_newcomers - told_.for_newcomers) > kSmallChange * load.capacity;
  if (news) told_ = load;
  for (auto& [id, node] : nodes_) {
    if (std::exchange(node.owed_load, false) || news) effects_.send(id, load);
  }
}

}  // namespace kvod::sharing
