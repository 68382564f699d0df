#include "protocol/transport/lane/scheduler.h"

#include <ranges>
#include <span>

#include "base/core/error.h"

namespace kvod::transport {
namespace {

constexpr Duration kFurthestShowing = std::chrono::hours(1);
constexpr std::size_t kWokenTogether = 24;  // their parts fit the nearest cache

}  // namespace

void Scheduler::advance(Time now, Time meant_for) {
  outlet_.make_up(now - meant_for);
  do {
    line_up_woken(now);
  } while (timers_.next() <= now);
  while (any_waits()) {
    const std::size_t room = outlet_.room(now);
    if (room == 0) return;
    Flow& flow = *next_in_line();
    Bid bid = bid_of(now, flow);
    // A lease may have ended while its flow waited.
    if (bid.ready && bid.tier <= flow.place.tier) {
      send({now, meant_for, room, now > outlet_.full_from()}, flow, bid);
      bid = bid_of(now, flow);
    }
    line_up(now, flow, bid);
  }
  outlet_.pad(now);
}

// A flow's parts have left the cache since its last train. Fetched for all the flows together, they
// take about as long as they would for one.
void Scheduler::line_up_woken(Time now) {
  woken_.clear();
  while (Flow* flow = timers_.take(now)) woken_.push_back(flow);
  for (std::size_t first = 0; first < woken_.size(); first += kWokenTogether) {
    const auto flows = std::span(woken_).subspan(first) | std::views::take(kWokenTogether);
    for (int step = 0; step < Flow::kPrefetchSteps; ++step) {
      for (const Flow* flow : flows) flow->prefetch(step);
    }
    for (Flow* flow : flows) line_up(now, *flow, bid_of(now, *flow));
  }
}

Time Scheduler::deadline() const {
  return std::min(timers_.next(), any_waits() ? outlet_.open_at() : outlet_.pad_at());
}

Pressure Scheduler::pressure() const {
  return {.full_from = outlet_.full_from(),
          .soonest_shown =
              std::min(queues_[raw(Tier::kOwed)].next(), queues_[raw(Tier::kSpare)].next()),
          .oldest_lease = queues_[raw(Tier::kLeased)].next(),
          .owed_waits = waits(Tier::kOwed)};
}

// Film that is overdue takes turns, so nobody gains by claiming to be further behind.
Time Scheduler::rank_of(Time now, const Flow& flow, const Bid& bid) const {
  if (bid.lease == nullptr) return std::clamp(bid.shown_at, now, now + kFurthestShowing);
  return rationed_ && bid.tier == Tier::kLeased ? flow.place.first_came
                                                : bid.lease->owed_since(now);
}

void Scheduler::line_up(Time now, Flow& flow, const Bid& bid) {
  const bool leased = bid.ready && bid.lease != nullptr;
  timers_.set(flow, leased ? kNever : std::max(bid.again, now + Duration(1)));
  if (!bid.ready) return flow.place.unlink();
  flow.place.first_came = std::min(flow.place.first_came, now);
  if (std::exchange(flow.place.tier, bid.tier) != bid.tier) flow.place.unlink();
  queues_[raw(bid.tier)].put_no_later(flow.place, rank_of(now, flow, bid));
}

Flow* Scheduler::next_in_line() {
  for (Agenda<Flow::Place>& queue : queues_) {
    if (const Flow::Place* place = queue.take(kNever)) return place->flow;
  }
  return nullptr;
}

void Scheduler::send(const Turn& turn, Flow& flow, const Bid& bid) {
  const Time now = turn.now;
  ensure(bid.lease != nullptr ? bid.lease->credit_at() <= now
                              : !waits(Tier::kStart) && !waits(Tier::kLeased),
         "every byte is charged to a lease with credit, or is spare");
  for (wire::Train& train : flow.take(turn)) {
    if (bid.lease != nullptr) bid.lease->charge(now, train.payload_bytes());
    outlet_.send(now, flow.to(), std::move(train));
  }
  flow.note_departure(outlet_.departure(now));
}

}  // namespace kvod::transport
