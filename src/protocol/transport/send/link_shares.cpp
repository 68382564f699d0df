#include "protocol/transport/send/link_shares.h"

#include <cmath>
#include <numeric>

#include "protocol/transport/lane/outlet.h"

namespace kvod::transport {
namespace {

// Both are parts of the whole. A lane with no lease still has a rate, however full the others are.
constexpr double kLeastSpare = 0.002;
constexpr double kWorthTelling = 0.002;
// Leases that end within one of these are struck off together.
using Step = std::chrono::duration<std::int64_t, std::ratio<1, 200>>;

}  // namespace

LinkShares::LinkShares(const Hop& hop, LaneSet& lanes, std::optional<Address> nobody)
    : hop_(hop),
      lanes_(lanes),
      nobody_(nobody),
      leased_(lanes.size()),
      shares_(lanes.size(), 1 / static_cast<double>(lanes.size())) {
  const double budget = hop.bytes_at(hop.streams);
  set_limits({.budget = budget, .rate = budget, .nobody = nobody.value_or(Address{})});
}

void LinkShares::set_budget(Rate streams) {
  order::Limits limits = limits_;
  limits.budget = hop_.bytes_at(streams);
  set_limits(limits);
}

void LinkShares::follow(const LinkMeter::Orders& orders) {
  order::Limits limits = limits_;
  limits.padding = nobody_ ? hop_.bytes_at(orders.padding) : 0;
  limits.rate = std::max(hop_.bytes_at(orders.capacity), limits.padding);
  limits.silent_until = orders.silent_until;
  set_limits(limits);
}

void LinkShares::ration(bool rationed) {
  if (std::exchange(limits_.rationed, rationed) != rationed) tell_lanes();
}

// One lane counts all that the node has sent in the last second. Several cannot, so they go just
// slowly enough for a second to hold their bursts too.
void LinkShares::set_limits(order::Limits limits) {
  const Duration second = Outlet::kWindow + Outlet::most_ahead(limits.budget, lanes_.size());
  limits.rate =
      std::min(limits.rate, lanes_.size() > 1 ? limits.budget / to_seconds(second) : limits.budget);
  if (std::exchange(limits_, limits) != limits) tell_lanes();
}

void LinkShares::tell_lanes() {
  for (LaneIndex lane = 0; lane < lanes_.size(); ++lane) {
    order::Limits own = limits_;
    own.share = shares_[lane];
    lanes_.post(lane, own);
  }
}

void LinkShares::book(LaneIndex lane, Rate rate, Time until) {
  if (lanes_.size() == 1) return;
  leased_[lane] += hop_.bytes_at(rate);
  if (until == kNever) return;
  const Time end = std::chrono::ceil<Step>(until);
  ending_.try_emplace(end, lanes_.size()).first->second[lane] += hop_.bytes_at(rate);
}

void LinkShares::deal(Time now) {
  if (lanes_.size() == 1) return;
  for (; !ending_.empty() && ending_.begin()->first <= now; ending_.erase(ending_.begin())) {
    std::ranges::transform(leased_, ending_.begin()->second, leased_.begin(), std::minus());
  }
  const double leased = std::reduce(leased_.begin(), leased_.end());
  const double spare = std::max(limits_.rate - leased, kLeastSpare * limits_.budget);
  const auto share_of = [&](std::size_t lane) {
    return (leased_[lane] + spare / static_cast<double>(lanes_.size())) / (leased + spare);
  };
  bool has_drifted = false;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    has_drifted |= std::abs(share_of(lane) - shares_[lane]) > kWorthTelling * shares_[lane];
  }
  if (!has_drifted) return;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) shares_[lane] = share_of(lane);
  tell_lanes();
}

// A link has some room beside its budget, which is enough but for a crowd that lands at a low bit
// rate. The queue that its answers made would then be taken for a narrow link's.
void LinkShares::leave_room(Time now, double bytes) {
  constexpr double kShareBeside = 0.1;
  constexpr double kBytesBeside = 600'000;
  const double beside = kShareBeside * limits_.budget + kBytesBeside;
  beside_until_ = std::max(beside_until_, now) + to_duration(bytes / beside);
  if (beside_until_ <= now + Outlet::kBurst) return;
  const double excess = beside * to_seconds(beside_until_ - now - Outlet::kBurst);
  beside_until_ = now + Outlet::kBurst;
  ++times_crowded_;
  lanes_.post_to_all(order::GiveWay{to_duration(excess / (limits_.budget + beside))});
}

}  // namespace kvod::transport
