#include "protocol/transport/send/private_flow.h"

#include <cmath>

#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr int kStartingBlocks = 2;  // the most that a box needs before it shows a frame
constexpr Rate kBriskStart = from_streams(3);
// So long after a start, a box may still be confirming its first groups.
constexpr Duration kStartLingers = 2s;
constexpr Duration kPressing = 500ms;
// A box with less film in hand is sent more at its line's full speed.
constexpr Duration kThinLead = 1s;
constexpr Duration kLongestBlock = 1s;
constexpr Time kBeforeAll = Time::min();

// Until its own line has shown otherwise, a box is taken to lose 1%.
constexpr double kUsualLoss = 0.01;
constexpr double kUsualLossWeight = 500;  // packets

// Four standard deviations more than the expected loss, so that a box can count on no repair.
std::size_t starting_parity(wire::Shape shape, const LossRecord& losses) {
  const double loss =
      std::clamp((losses.asked + kUsualLoss * kUsualLossWeight) / (losses.film + kUsualLossWeight),
                 kUsualLoss, capacity::kMostRepairShare);
  const std::size_t groups = parity_groups(shape);
  const double lost = loss * static_cast<double>(shape.packets()) / static_cast<double>(groups);
  return groups * static_cast<std::size_t>(std::ceil(lost + 4 * std::sqrt(lost)));
}

}  // namespace

PrivateFlow::PrivateFlow(const Hop& hop, Depot& depot, sharing::RiderId rider, Receiver& receiver)
    : Flow(receiver.address()),
      hop_(hop),
      depot_(depot),
      rider_(rider),
      receiver_(receiver),
      requests_(hop),
      play_(hop),
      start_(hop) {}

ByteCount PrivateFlow::backlog() const {
  ByteCount film;
  for (const Backlog* backlog : backlogs_) {
    const BlockIndex blocks = backlog->blocks().size();
    const Course& course = backlog->course();
    if (blocks > 1) film += bytes_in(blocks * course.timeline.block_length(), course.rate);
  }
  return film;
}

void PrivateFlow::lease_start(Time now, Rate rate, Time until) {
  start_ = LeaseClock(hop_);
  start_.set_rate(now, rate);
  starts_slowly_ = rate < kBriskStart;
  started_at_ = now;
  start_until_ = until;
  starting_ = hop_.to_boxes() && until > now ? kStartingBlocks : 0;
}

bool PrivateFlow::ask(Time now, const wire::BlockName& name, PacketList packets, Time shown_at) {
  return requests_.add(now, depot_, rider_, {name, std::move(packets), shown_at});
}

void PrivateFlow::finish_showing(Time now) {
  if (!receiver_.picture) return;
  for (const Backlog* backlog : backlogs_) {
    const Course& course = backlog->course();
    const BlockIndex until = due_until(course.timeline, *receiver_.picture, now + kPressing);
    for (const BlockRange run : backlog->blocks() & BlockRange{0, until}) {
      for (BlockIndex block = run.from; block < run.until; ++block) {
        PacketList rest = block == backlog->first() ? backlog->rest_of_first() : PacketList{};
        ask(now, course.name_of(block), std::move(rest), kBeforeAll);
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
  request_ = requests_.front(now, depot_, rider_, bid.again);
  if (request_ != nullptr && film_ != nullptr && goes_before(now, bid.shown_at, *request_)) {
    request_ = nullptr;
  }
  if (request_ != nullptr) bid.shown_at = request_->shown_at;
  if (request_ == nullptr && film_ == nullptr) return bid;

  if (hop_.to_boxes()) {
    const bool hurry = request_ != nullptr || bid.shown_at < now + kThinLead;
    const Haste haste = is_starting(now) ? Haste::kStarting : hurry ? Haste::kShort : Haste::kNone;
    if (const Time open_at = receiver_.line.open_at(now, haste); open_at > now) {
      return {.again = open_at};
    }
  }
  bid.ready = true;
  offer_leases(now, bid);
  return bid;
}

// What was asked for the place that a start has left behind only seems to be overdue.
bool PrivateFlow::goes_before(Time now, Time shown_at, const Requests::Request& request) const {
  if (request.shown_at == kBeforeAll) return false;
  const bool stale = now < start_until_ && request.shown_at < started_at_ - kLongestBlock;
  return stale || shown_at < request.shown_at;
}

void PrivateFlow::offer_leases(Time now, Bid& bid) {
  const Tier tier = now < start_until_ ? Tier::kStart : Tier::kLeased;
  if (request_ != nullptr) bid.offer(now, receiver_.asks, tier);
  if (tier == Tier::kStart) bid.offer(now, start_, tier);
  LeaseClock& play = play_.clock(now);
  bid.offer(now, play, tier);
  // A box that is short of film, and has a stream of its own, gains on it by what repair leaves.
  if (hop_.to_boxes() && play.credit_at() != kNever && bid.shown_at < now + kThinLead) {
    bid.offer(now, receiver_.asks, tier);
  }
  // Film can outlast its lease: a start may meet large blocks or losses, and a stream's lease
  // passes to its group. A box that has not done as it was told is owed nothing.
  const bool obeys = receiver_.hears_groups && receiver_.has_seen(receiver_.version());
  const bool unleased = tier != Tier::kStart && play.credit_at() == kNever;
  const bool owed = film_ != nullptr && unleased && (obeys || now < start_until_ + kStartLingers);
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
    if (starting_ == 0 && course.is_too_late(now, backlog->first(), picture)) {
      backlog->skip_to(due_until(course.timeline, *picture, now));
    }
    Shipment* shipment = backlog->front(now, depot_, rider_, bid.again);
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
  // It saves a round trip, but no lease allows for it. A box that gets it with its first block
  // counts on it for the second.
  if (request_ == nullptr && film_->sent() == 0 && starting_ > 0) {
    if (starting_ == kStartingBlocks) starts_with_parity_ = !starts_slowly_ && !turn.contended;
    if (starts_with_parity_) {
      film_->add_parity(starting_parity(film_->block().shape(), receiver_.losses));
    }
  }
  Trains trains = request_ != nullptr ? requests_.cut(now, *request_, most) : cut_film(now, most);
  if (hop_.to_boxes() && !trains.empty()) {
    trains.back().left_at = receiver_.line.carry(now, bytes_of(trains));
  }
  return trains;
}

Trains PrivateFlow::cut_film(Time now, std::size_t most) {
  const wire::Shape shape = film_->block().shape();
  Trains trains = film_->cut(most);
  if (film_->left() == 0) {
    receiver_.losses.add_film(static_cast<double>(shape.packets()));
    starting_ = std::max(starting_ - 1, 0);
    backlog_->pop(now);
  }
  return trains;
}

}  // namespace kvod::transport
