#include "protocol/transport/lane/private_flow.h"

#include <cmath>

#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// So long after a start, a box may still be confirming its first groups.
constexpr Duration kStartLingers = 2s;
constexpr Duration kPressing = 500ms;
// A box with less film in hand is sent more at its line's full speed.
constexpr Duration kThinLead = 1s;
constexpr Duration kLongestBlock = 1s;
// The picture may pass a block that has not come.
constexpr Duration kLookAgain = 200ms;
constexpr Time kBeforeAll = Time::min();
// In packets. Many servers' trains meet at random in the queue of a node's link.
constexpr std::size_t kTrainToAFullLink = 16;

// Four standard deviations more than the expected loss, so that a box can count on no repair.
std::size_t starting_parity(wire::Shape shape, double loss) {
  const std::size_t groups = parity_groups(shape);
  const double lost = loss * static_cast<double>(shape.packets()) / static_cast<double>(groups);
  return groups * static_cast<std::size_t>(std::ceil(lost + 4 * std::sqrt(lost)));
}

}  // namespace

PrivateFlow::PrivateFlow(const Hop& hop, Outbox& outbox, ParityCache& parity, Recipient& receiver)
    : Flow(receiver.address),
      hop_(hop),
      outbox_(outbox),
      parity_(parity),
      receiver_(receiver),
      requests_(hop, receiver.title_rate, outbox),
      play_(hop),
      start_lease_(hop) {}

void PrivateFlow::detach(Backlog& backlog) {
  backlogs_.erase(std::ranges::find(backlogs_, &backlog));
  play_.revoke(backlog.course().stream);
}

void PrivateFlow::add(Backlog& backlog, const order::Add& order) {
  backlog.add(order.blocks, order.purpose);
  const Course& course = backlog.course();
  if (order.grant) play_.grant(course.stream, course.rate, order.grant->until, order.grant->grace);
}

void PrivateFlow::lease_start(Time now, const order::LeaseStart& order) {
  start_ = Start::of(hop_, now, order.rate, order.until);
  start_lease_ = LeaseClock(hop_);
  start_lease_.set_rate(now, order.rate);
  started_at_ = now;
  loss_ = order.loss;
}

bool PrivateFlow::ask(Time now, Requests::Request request, wire::BlockRef block) {
  const wire::BlockName name = request.name;
  if (!requests_.add(now, std::move(request))) return false;
  if (block) {
    requests_.deliver(now, std::move(block));
  } else {
    outbox_.reports.emplace_back(report::Lacks{receiver_.id, name});
  }
  return true;
}

void PrivateFlow::finish_showing(Time now) {
  if (!receiver_.picture) return;
  for (const Backlog* backlog : backlogs_) {
    const Course& course = backlog->course();
    const BlockIndex until = course.unshown(now + kPressing, *receiver_.picture);
    for (const BlockRange run : backlog->blocks() & BlockRange{0, until}) {
      for (BlockIndex block = run.from; block < run.until; ++block) {
        PacketList rest = block == backlog->first() ? backlog->rest_of_first() : PacketList{};
        ask(now, {course.name_of(block), std::move(rest), kBeforeAll}, backlog->find(block));
      }
    }
  }
}

void PrivateFlow::prefetch(int step) const {
  if (step == 0) return prefetch_all(*this);
  if (step == 1) prefetch_all(receiver_);
  for (const Backlog* backlog : backlogs_) step == 1 ? prefetch_all(*backlog) : backlog->prefetch();
}

Bid PrivateFlow::bid(Time now) {
  Bid bid;
  choose_film(now, bid);
  // A start's film goes before asks for the place that it has left. On a slow way to the box that
  // takes seconds, in which those asks must not hold up the repair of the start's own film.
  const bool is_narrow =
      receiver_.line.rate() < sharing::kUsualLine || receiver_.service_group != nullptr;
  if (is_narrow && now < start_.until) requests_.put_last(kBeforeAll, started_at_ - kLongestBlock);
  request_ = requests_.front(now, bid.again);
  if (request_ != nullptr && film_ != nullptr && goes_before(now, bid.shown_at, *request_)) {
    request_ = nullptr;
  }
  if (request_ != nullptr) bid.shown_at = request_->shown_at;
  if (request_ == nullptr && film_ == nullptr) return bid;

  if (hop_.to_boxes()) {
    const bool hurry = request_ != nullptr || bid.shown_at < now + kThinLead;
    const Haste haste = start_.is_awaited(now) ? Haste::kStarting
                        : hurry                ? Haste::kShort
                                               : Haste::kNone;
    if (const Time open_at = receiver_.line.open_at(now, haste); open_at > now) {
      return {.again = open_at};
    }
  }
  bid.ready = true;
  offer_leases(now, bid);
  if (receiver_.service_group != nullptr) hold_to_service_group(now, bid);
  if (receiver_.intake) hold_to_intake(now, bid);
  return bid;
}

// Film that is on time waits for its lease. So the group's link is loaded evenly, and its spare is
// left to boxes that are behind.
void PrivateFlow::hold_to_service_group(Time now, Bid& bid) {
  is_from_spare_ = bid.lease == nullptr;
  if (!is_from_spare_) return;
  const bool is_on_time = request_ == nullptr && play_.clock(now).credit_at() != kNever &&
                          now < backlog_->course().due_at(backlog_->first() + 1) &&
                          bid.shown_at >= now + kThinLead;
  const Time open_at = is_on_time ? kNever : receiver_.service_group->spare->credit_at();
  if (open_at > now) bid = {.again = std::min({bid.again, open_at, now + kLookAgain})};
}

// A stream's own pace is booked on the node's link, and all else is paid from the share. Lost
// packets and scans are small and urgent, so they go at once, and starts wait the longer for them.
void PrivateFlow::hold_to_intake(Time now, Bid& bid) {
  LeaseClock& play = play_.clock(now);
  is_from_spare_ = bid.lease != &play;
  const bool is_urgent =
      request_ != nullptr && (!request_->packets.empty() || bid.lease == &receiver_.asks);
  // A timer is up to a tick late, which a large share could not make up from its savings.
  const Time open_at = receiver_.intake->credit_at() - kTick;
  if (!is_from_spare_ || is_urgent || open_at <= now) return;
  if (play.credit_at() <= now) {
    bid.lease = &play;
    is_from_spare_ = false;
  } else {
    bid = {.again = std::min({bid.again, play.credit_at(), open_at, now + kLookAgain})};
  }
}

// What was asked for the place that a start has left behind only seems to be overdue.
bool PrivateFlow::goes_before(Time now, Time shown_at, const Requests::Request& request) const {
  if (request.shown_at == kBeforeAll) return false;
  const bool stale = now < start_.until && request.shown_at < started_at_ - kLongestBlock;
  return stale || shown_at < request.shown_at;
}

void PrivateFlow::offer_leases(Time now, Bid& bid) {
  const Tier tier = now < start_.until ? Tier::kStart : Tier::kLeased;
  if (request_ != nullptr) bid.offer(now, receiver_.asks, tier);
  if (tier == Tier::kStart) bid.offer(now, start_lease_, tier);
  LeaseClock& play = play_.clock(now);
  bid.offer(now, play, tier);
  // A box that is short of film, and has a stream of its own, gains on it by what repair leaves.
  if (hop_.to_boxes() && play.credit_at() != kNever && bid.shown_at < now + kThinLead) {
    bid.offer(now, receiver_.asks, tier);
  }
  // Film can outlast its lease: a start may meet large blocks or losses, and a stream's lease
  // passes to its group. A box that has not done as it was told is owed nothing.
  const bool unleased = tier != Tier::kStart && play.credit_at() == kNever;
  const bool owed =
      film_ != nullptr && unleased && (receiver_.obeys || now < start_.until + kStartLingers);
  // The few packets that a node has lost hold up all the viewers of their block.
  const bool mends = !hop_.to_boxes() && request_ != nullptr && !request_->packets.empty();
  if (bid.lease == nullptr && (owed || mends)) bid.tier = Tier::kOwed;
}

void PrivateFlow::choose_film(Time now, Bid& bid) {
  film_ = nullptr;
  const std::optional<Phase> picture = receiver_.picture;
  for (Backlog* backlog : backlogs_) {
    if (backlog->empty()) continue;
    const Course& course = backlog->course();
    if (start_.blocks_left == 0 && course.is_too_late(now, backlog->first(), picture)) {
      backlog->skip_to(course.unshown(now, *picture));
    }
    Shipment* shipment = backlog->front();
    if (shipment == nullptr && !backlog->empty()) bid.again = now + kLookAgain;
    if (shipment == nullptr || (film_ != nullptr && backlog_->first() <= backlog->first())) {
      continue;
    }
    backlog_ = backlog;
    film_ = shipment;
    bid.shown_at = course.shown_at(backlog->first(), picture);
  }
}

Trains PrivateFlow::take(const Turn& turn) {
  const Time now = turn.now;
  std::size_t most = turn.most;
  const Line& line = receiver_.line;
  most = std::min(most, hop_.to_boxes() ? line.train(now) : longest_train(hop_, line.rate()));
  ServiceGroupLimit* const group = receiver_.service_group;
  if (group != nullptr) most = std::min(most, group->longest_train);
  if (receiver_.intake) most = std::min(most, kTrainToAFullLink);
  // It saves a round trip, but no lease allows for it. A box that gets it with its first block
  // counts on it for the second.
  if (request_ == nullptr && film_->sent() == 0 && start_.blocks_left > 0) {
    if (start_.blocks_left == Start::kBlocks) {
      starts_with_parity_ = !start_.is_slow && !turn.contended;
    }
    if (starts_with_parity_) {
      film_->add_parity(starting_parity(film_->block().shape(), loss_), &parity_);
    }
  }
  Trains trains = request_ != nullptr ? requests_.cut(now, *request_, most) : cut_film(now, most);
  if (hop_.to_boxes()) receiver_.line.carry(now, bytes_of(trains));
  if (group != nullptr && is_from_spare_) group->spare->charge(now, bytes_of(trains));
  if (receiver_.intake && is_from_spare_) receiver_.intake->charge(now, bytes_of(trains));
  return trains;
}

void PrivateFlow::note_departure(Time at) {
  if (!hop_.to_boxes()) return;
  receiver_.line.note_departure(at);
  if (receiver_.is_watched) {
    outbox_.reports.emplace_back(report::LineBusy{receiver_.id, receiver_.line.busy_until()});
  }
}

Trains PrivateFlow::cut_film(Time now, std::size_t most) {
  Trains trains = film_->cut(most);
  if (film_->left() == 0) {
    start_.count_block();
    backlog_->pop(now);
  }
  return trains;
}

}  // namespace kvod::transport
