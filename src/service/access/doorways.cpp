#include "service/access/doorways.h"

#include "protocol/transport/lane/lane.h"
#include "protocol/wire/steering.h"

namespace kvod::access {

Doorways::Doorways(const auth::Keys& keys, std::uint64_t incarnation, wire::Network& network,
                   wire::Lanes* threads)
    : threads_(threads != nullptr && threads->count() > 0 ? threads : nullptr),
      orders_(threads_ != nullptr ? threads_->count() : 1),
      tallies_(orders_.size()) {
  for (std::size_t lane = 0; lane < orders_.size(); ++lane) {
    doorways_.push_back(std::make_unique<Doorway>(
        keys, incarnation, threads_ != nullptr ? threads_->network(lane) : network));
  }
}

std::size_t Doorways::lane_of(SubscriberId subscriber) const {
  return wire::lane_of(subscriber, size());
}

std::optional<Doorway::Opened> Doorways::open(Time now, Address from, ByteView datagram) {
  if (threads_ == nullptr) return doorways_.front()->open(now, from, datagram);
  ++unsteered_;
  return std::nullopt;
}

// A queue of messages that their boxes have repeated would never get shorter.
std::optional<Doorway::Opened> Doorways::take(Time now) {
  is_taking_ = true;
  for (; !waiting_.empty() && waiting_.front().since < now - kLongestWait; waiting_.pop_front()) {
    has_skipped_ = true;
  }
  std::optional<Doorway::Opened> first;
  if (waiting_.empty()) return first;
  first = std::move(waiting_.front().opened);
  waiting_.pop_front();
  return first;
}

void Doorways::post(std::size_t lane, Doorway::Order order) {
  if (threads_ == nullptr) return doorways_.front()->take({}, order);
  orders_[lane].push_back(std::move(order));
  has_orders_ = true;
}

void Doorways::hand_over() {
  if (!std::exchange(has_orders_, false)) return;
  for (std::size_t lane = 0; lane < size(); ++lane) {
    if (orders_[lane].empty()) continue;
    threads_->post(lane, [this, lane, orders = std::exchange(orders_[lane], {})](Time now) {
      for (const Doorway::Order& order : orders) doorways_[lane]->take(now, order);
    });
  }
}

Doorway::Tally Doorways::tally() const {
  if (threads_ == nullptr) return doorways_.front()->tally();
  Doorway::Tally sum{.refusals = {.malformed = unsteered_}};
  for (const Doorway::Tally& lane : tallies_) {
    sum.refusals += lane.refusals;
    sum.asks_answered += lane.asks_answered;
    sum.backlogs_skipped += lane.backlogs_skipped;
  }
  return sum;
}

void Doorways::read(Time now, transport::Lane& lane, Address from, ByteView datagram) {
  doorways_[lane.index()]->read(now, lane, from, datagram);
}

void Doorways::end_turn(transport::LaneIndex lane) {
  std::optional<Doorway::News> news = doorways_[lane]->take_news();
  if (!news) return;
  threads_->post_to_head(
      [this, lane, news = std::move(*news)](Time now) mutable { hear(now, lane, news); });
}

void Doorways::hear(Time now, transport::LaneIndex lane, Doorway::News& news) {
  const Doorway::Tally before = std::exchange(tallies_[lane], news.tally);
  if (!is_taking_) return;
  has_skipped_ |= news.tally.backlogs_skipped > before.backlogs_skipped;
  for (Doorway::Opened& opened : news.messages) waiting_.push_back({std::move(opened), now});
}

}  // namespace kvod::access
