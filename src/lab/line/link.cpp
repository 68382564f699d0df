#include "lab/line/link.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/core/ids.h"

namespace kvod::line {
namespace {

using lab::Role;

constexpr Seconds kNarrowQueue = 0.01;
// A router's, before a long line. On a tiny link that would be a few packets, which no router has.
constexpr Seconds kIntakeQueue = 0.05;
constexpr Seconds kLongestIntakeQueue = 0.2;
constexpr double kLeastIntakeQueueBytes = 65'536;
constexpr std::size_t kIpAndUdpBytes = 28;

}  // namespace

bool LinkFault::strikes(Role peer, Time now) const {
  if (peers && peers != peer) return false;
  return !flap || std::fmod(to_seconds(now - since), flap->on + flap->off) < flap->on;
}

Link::Link(const Spec& spec, Random random)
    : role_(spec.role),
      random_(random),
      queue_(Queue::of_node(spec.budget_bytes_per_s)),
      inbound_(spec.core, Random(random_.next())),
      shared_loss_((spec.role == Role::kServer ? spec.core : spec.plant).shared_loss, 1,
                   Random(random_.next())) {}

void Link::impose(std::size_t id, const LinkFault& fault) {
  const auto [imposed, is_new] = faults_.try_emplace(id, Imposed{fault});
  if (is_new && fault.intake_bytes_per_s) {
    const double rate = *fault.intake_bytes_per_s;
    imposed->second.intake.emplace(
        rate, std::clamp(kLeastIntakeQueueBytes / rate, kIntakeQueue, kLongestIntakeQueue));
  }
  if (!is_new || !fault.share) return;
  count_from(fault.since);
  const double sending = fault.peers ? sent_before_[raw(*fault.peers)]
                                     : std::reduce(sent_before_.begin(), sent_before_.end());
  imposed->second.narrows.emplace(*fault.share * sending, kNarrowQueue);
}

bool Link::is_narrowed() const {
  return std::ranges::any_of(faults_,
                             [](const auto& each) { return each.second.narrows.has_value(); });
}

Batch Link::send(Batch batch, std::optional<Role> to) {
  const Time now = batch.from;
  const Role peer = to.value_or(listeners_of(role_));
  count_from(now);
  sent_[raw(peer)] += static_cast<double>(std::popcount(batch.datagrams) * batch.payload());

  batch = queue_.pass(batch);
  for (auto& [id, imposed] : faults_) {
    if (!imposed.fault.strikes(peer, now)) continue;
    if (imposed.narrows) batch = imposed.narrows->pass(batch);
    batch.datagrams = survivors(batch, imposed.fault, imposed.fault.outbound_loss, !to);
  }
  if (!to) batch.datagrams &= ~shared_loss_.next(std::bit_width(batch.datagrams));
  return batch;
}

// What a box sends has been through that box's own line.
wire::Arrivals Link::hear(Batch batch, Role from, bool multicast) {
  for (auto& [id, imposed] : faults_) {
    if (!imposed.fault.strikes(from, batch.from)) continue;
    if (imposed.intake) batch = imposed.intake->pass(batch);
    batch.datagrams = survivors(batch, imposed.fault, imposed.fault.inbound_loss, multicast);
  }
  if (batch.datagrams == 0) return {};
  return from == Role::kBoxes ? wire::Arrivals{{batch.until, batch.datagrams}}
                              : inbound_.carry(batch);
}

void Link::count_from(Time now) {
  const auto second = std::chrono::floor<std::chrono::seconds>(now.time_since_epoch());
  if (second <= second_) return;
  sent_before_ = second == second_ + std::chrono::seconds(1) ? sent_ : ByRole{};
  sent_ = {};
  second_ = second;
}

Mask Link::survivors(const Batch& batch, const LinkFault& fault, double loss, bool multicast) {
  if (batch.bytes + kIpAndUdpBytes > fault.mtu || (multicast && !fault.multicast)) return 0;
  Mask alive = batch.datagrams;
  for (Mask left = alive; left != 0 && loss > 0; left &= left - 1) {
    if (random_.chance(loss)) alive &= ~(left & -left);
  }
  return alive;
}

}  // namespace kvod::line
