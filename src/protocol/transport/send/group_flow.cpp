#include "protocol/transport/send/group_flow.h"

namespace kvod::transport {
namespace {

// Times normal speed. A group that has been held up must win back its riders' lead.
constexpr double kUsualSpeed = 1.1;
constexpr double kCatchUpSpeed = 1.7;
constexpr int kTrainsMadeUp = 2;
constexpr Duration kFarBehind = std::chrono::milliseconds(150);
constexpr Duration kBehind = std::chrono::milliseconds(20);
// No block that came from its source in time is still going out so long after the next fell due.
constexpr Duration kArrears = std::chrono::milliseconds(400);

}  // namespace

GroupFlow::GroupFlow(const Hop& hop, Depot& depot, const Course& course, Address address,
                     ParityLevel::Experience& experience, Hearers hearers)
    : Flow(address),
      hop_(hop),
      depot_(depot),
      experience_(experience),
      hearers_(std::move(hearers)),
      load_(std::make_shared<GroupLoad>(address, kUsualSpeed * hop.bytes_at(course.rate))),
      backlog_(course),
      play_(hop),
      parity_lease_(hop) {}

void GroupFlow::add(BlockIndex block, Time leased_until) {
  backlog_.add(BlockRange{block, block + 1});
  play_.grant(backlog_.course().stream, backlog_.course().rate, leased_until);
}

SharedRepair& GroupFlow::repair() {
  if (!repair_) repair_ = std::make_unique<SharedRepair>(hop_, to(), backlog_.course().rate);
  return *repair_;
}

void GroupFlow::prefetch(int step) const {
  if (step == 0) return prefetch_all(*this);
  step == 1 ? prefetch_all(*load_) : backlog_.prefetch();
}

Bid GroupFlow::bid(Time now) {
  Bid bid;
  const StreamId stream = backlog_.course().stream;
  while (is_in_arrears(now) && !is_of_use(now, backlog_.first())) {
    backlog_.skip_to(backlog_.first() + 1);
  }
  film_ = backlog_.front(now, depot_, stream, bid.again);
  // Parity that nobody has paid for must not hold up the next block.
  if (film_ != nullptr && film_->only_parity_left() && parity_lease_.credit_at() > now &&
      backlog_.blocks().size() > 1) {
    backlog_.pop(now);
    film_ = backlog_.front(now, depot_, stream, bid.again);
  }
  if (film_ == nullptr) return bid;
  if (pace_at_ - kTick > now) return {.again = pace_at_ - kTick};
  bid.ready = true;
  bid.shown_at = backlog_.course().shown_at(backlog_.first());
  bid.offer(now, film_->only_parity_left() ? parity_lease_ : play_.clock(now));
  return bid;
}

bool GroupFlow::is_in_arrears(Time now) const {
  return !backlog_.empty() && now > backlog_.course().due_at(backlog_.first() + 1) + kArrears;
}

bool GroupFlow::is_of_use(Time now, BlockIndex block) {
  if (block == checked_ && now < checked_at_ + kArrears) return true;
  checked_ = block;
  checked_at_ = now;
  return std::ranges::any_of(hearers_(block), [&](const Receiver* hearer) {
    return !backlog_.course().is_too_late(now, block, hearer->picture);
  });
}

Trains GroupFlow::take(const Turn& turn) {
  const Time now = turn.now;
  std::size_t most = turn.most;
  if (film_->sent() == 0) begin_block(now);
  most = std::min(most, longest_train(hop_, sharing::kUsualLine));
  if (hop_.to_boxes()) most = std::min(most, GroupLoad::kTrain);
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
  const std::vector<Receiver*> hearers = hearers_(block);
  parity_.consult(experience_, hearers.size());
  const std::size_t parity = parity_.packets_for(shape);
  parity_.sent(block, shape, hearers.size());
  film_->add_parity(parity);
  share_out(now, hearers, parity);

  const double with_parity = 1 + static_cast<double>(parity) / static_cast<double>(shape.packets());
  normal_bytes_per_s_ = with_parity * hop_.bytes_at(backlog_.course().rate);
  scheduled_at_ = std::max(scheduled_at_, backlog_.course().due_at(block));
}

// With one short train a turn, a node whose turns are long would never catch up. But trains that go
// together can overfill a line's queue, so a group that was only held up for a moment sends none.
void GroupFlow::pace(const Turn& turn, double bytes) {
  const bool behind = turn.now > scheduled_at_ + kBehind;
  const bool far_behind = turn.now > scheduled_at_ + kFarBehind;
  load_->bytes_per_s = (behind ? kCatchUpSpeed : kUsualSpeed) * normal_bytes_per_s_;
  scheduled_at_ += to_duration(bytes / (kUsualSpeed * normal_bytes_per_s_));
  const Duration train = to_duration(bytes / load_->bytes_per_s);
  const Duration made_up = far_behind ? kTrainsMadeUp * train : train / 4;
  pace_at_ = std::max({pace_at_, turn.meant_for, turn.now - made_up}) + train;
}

// Each hearer whose own lease has credit pays its part of the parity into the group's.
void GroupFlow::share_out(Time now, const std::vector<Receiver*>& hearers, std::size_t parity) {
  const wire::Shape shape = film_->block().shape();
  double paid = 0;
  for (Receiver* hearer : hearers) {
    const double part = static_cast<double>(parity) / static_cast<double>(hearers.size());
    hearer->losses.add_film(static_cast<double>(shape.packets()));
    hearer->losses.parity += part;
    if (parity == 0 || hearer->asks.credit_at() > now) continue;
    const double bytes = part * static_cast<double>(shape.payload());
    hearer->asks.charge(now, bytes);
    paid += bytes;
  }
  const double one_stream = backlog_.course().timeline.block_length() * hop_.stream_bytes();
  parity_lease_.set_rate(now, from_streams(paid / one_stream));
}

}  // namespace kvod::transport
