#include "protocol/transport/lane/group_flow.h"

namespace kvod::transport {
namespace {

constexpr int kTrainsMadeUp = 2;  // short ones
constexpr Duration kFarBehind = std::chrono::milliseconds(150);
constexpr Duration kBehind = std::chrono::milliseconds(20);

}  // namespace

GroupFlow::GroupFlow(const Hop& hop, Outbox& outbox, const order::OpenGroup& order, GroupLoad& load,
                     ParityLevel::Experience& experience)
    : Flow(order.address),
      hop_(hop),
      outbox_(outbox),
      experience_(experience),
      load_(load),
      backlog_(order.id, order.course, outbox),
      play_(hop),
      parity_lease_(hop),
      ration_(hop) {}

void GroupFlow::add(const order::Add& order) {
  backlog_.add(order.blocks, order.purpose);
  hearers_ = order.hearers;
  const Course& course = backlog_.course();
  if (order.grant) play_.grant(course.stream, course.rate, order.grant->until, order.grant->grace);
}

// Each lane that has hearers pays for them.
void GroupFlow::pay_parity(Time now, const order::PayParity& payment) {
  if (payment.block < paid_for_) return;
  if (std::exchange(paid_for_, payment.block) != payment.block) paid_ = 0;
  paid_ += payment.bytes;
  const double one_stream = backlog_.course().cadence.block_length() * hop_.stream_bytes();
  parity_lease_.set_rate(now, from_streams(paid_ / one_stream));
}

SharedRepair& GroupFlow::repair() {
  if (!repair_) {
    repair_ = std::make_unique<SharedRepair>(hop_, to(), backlog_.course().rate, narrowest_);
  }
  return *repair_;
}

void GroupFlow::prefetch(int step) const {
  if (step == 0) return prefetch_all(*this);
  step == 1 ? prefetch_all(load_) : backlog_.prefetch();
}

Bid GroupFlow::bid(Time now) {
  Bid bid;
  film_ = backlog_.front();
  // Parity that nobody has paid for must not hold up the next block.
  if (film_ != nullptr && film_->only_parity_left() && parity_lease_.credit_at() > now &&
      backlog_.blocks().size() > 1) {
    backlog_.pop(now);
    film_ = backlog_.front();
  }
  if (film_ == nullptr) return bid;
  if (pace_at_ - kTick > now) return {.again = pace_at_ - kTick};
  bid.ready = true;
  bid.shown_at = backlog_.course().shown_at(backlog_.first());
  bid.offer(now, film_->only_parity_left() ? parity_lease_ : play_.clock(now));
  return bid;
}

// A lease only keeps up, and a node that rations its film has no spare from which to catch up.
Bid GroupFlow::bid_for_ration(Time now) {
  Bid offer = bid(now);
  if (!offer.ready || !hop_.to_boxes()) return offer;
  ration_.set_rate(now, GroupLoad::kCatchUpSpeed * backlog_.course().rate);
  if (ration_.credit_at() <= now) offer.lease = nullptr;
  offer.offer(now, ration_, Tier::kStart);
  return offer;
}

Trains GroupFlow::take(const Turn& turn) {
  const Time now = turn.now;
  std::size_t most = turn.most;
  if (film_->sent() == 0) begin_block(now);
  most = std::min(most, hop_.to_boxes() ? short_trains_in_one() * group_train(hop_, narrowest_)
                                        : longest_train(hop_, sharing::kUsualLine));
  // Film and parity have different payers, so they go in different trains.
  if (!film_->only_parity_left()) most = std::min(most, film_->block().count() - film_->sent());
  Trains trains = film_->cut(most);
  if (hop_.to_boxes()) pace(turn, bytes_of(trains));
  if (film_->left() == 0) backlog_.pop(now);
  return trains;
}

void GroupFlow::begin_block(Time now) {
  const BlockIndex block = backlog_.first();
  const wire::Shape shape = film_->block().shape();
  parity_.consult(experience_, hearers_);
  const std::size_t parity = parity_.packets_for(shape);
  parity_.sent(block, shape, hearers_);
  film_->add_parity(parity);
  if (parity == 0) pay_parity(now, {backlog_.id(), block, 0});
  outbox_.reports.emplace_back(
      report::GroupBegan{backlog_.course().stream, backlog_.id(), block, shape, parity});

  const double with_parity = 1 + static_cast<double>(parity) / static_cast<double>(shape.packets());
  normal_bytes_per_s_ = with_parity * hop_.bytes_at(backlog_.course().rate);
  scheduled_at_ = std::max(scheduled_at_, backlog_.course().due_at(block));
}

std::size_t GroupFlow::short_trains_in_one() const {
  return load_.long_until == kNever ? GroupLoad::kLongTrain : 1;
}

// With one short train a turn, a node whose turns are long would never catch up. But trains that go
// together can overfill a line's queue, so a group that was only held up for a moment sends none.
void GroupFlow::pace(const Turn& turn, double bytes) {
  const bool behind = turn.now > scheduled_at_ + kBehind;
  const bool far_behind = turn.now > scheduled_at_ + kFarBehind;
  set_load((behind ? GroupLoad::kCatchUpSpeed : GroupLoad::kUsualSpeed) * normal_bytes_per_s_);
  scheduled_at_ += to_duration(bytes / (GroupLoad::kUsualSpeed * normal_bytes_per_s_));
  const Duration train = to_duration(bytes / load_.bytes_per_s);
  const Duration made_up = (far_behind ? kTrainsMadeUp * train : train / 4) / short_trains_in_one();
  pace_at_ = std::max({pace_at_, turn.meant_for, turn.now - made_up}) + train;
}

void GroupFlow::set_load(double bytes_per_s) {
  if (std::exchange(load_.bytes_per_s, bytes_per_s) == bytes_per_s) return;
  for (LaneIndex lane = 0; lane < outbox_.orders.size(); ++lane) {
    if (lane == backlog_.id().lane) continue;
    outbox_.orders[lane].emplace_back(order::Load{backlog_.id(), bytes_per_s});
  }
}

}  // namespace kvod::transport
