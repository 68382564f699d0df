#include "protocol/transport/send/lane_set.h"

#include "protocol/transport/lane/lane.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// In streams of the usual bit rate, each of which takes a lane about 300 µs a second. A lane must
// have time left when its node is full. journal/lanes.md has the measurements.
constexpr double kWorthAThread = 1000;
constexpr double kMostForAThread = 2000;
constexpr double kUsualKbps = 6000;
constexpr double kCostAtNoRate = 0.25;  // of the usual

constexpr Duration kVerySoon = 800ms;
constexpr Duration kLongWait = 150ms;
// A lane's report may take two naps to be read, which is no lateness of its own.
constexpr Duration kLongSilence = 100ms;
// From a start's lease until nearly any box has its picture.
constexpr Duration kFirstPicture = 200ms;

bool is_start(const Order& order) { return std::holds_alternative<order::LeaseStart>(order); }

}  // namespace

std::size_t lanes_for(Rate budget, double bitrate_kbps) {
  const double cost = kCostAtNoRate + (1 - kCostAtNoRate) * bitrate_kbps / kUsualKbps;
  const double streams = to_streams(budget) * cost;
  return streams < kWorthAThread ? 0 : 1 + static_cast<std::size_t>(streams / kMostForAThread);
}

// A lane and its post. Only that lane's thread may call it, but for `send`.
class LaneSet::Worker final : public wire::Endpoint {
 public:
  Worker(LaneSet& set, const Hop& hop, LaneIndex index, wire::Network& network)
      : lane(hop, index, set.size(), network), set_(set), index_(index) {}

  void send(std::vector<Order>& orders, Time posted) {
    const std::size_t usual = orders.size();
    set_.threads_->post(index_,
                        [this, posted, batch = std::exchange(orders, {})](Time now) mutable {
                          if (std::ranges::any_of(batch, is_start)) {
                            set_.threads_->hurry(index_, now + kFirstPicture);
                          }
                          lane.take(now, batch, posted);
                          has_news_ = true;
                        });
    orders.reserve(usual);
  }

  void receive(Time now, Address from, ByteView datagram) override {
    set_.readers_->read(now, lane, from, datagram);
    has_news_ = true;
  }
  void overwhelmed(Time /*now*/) override { set_.readers_->note_skipped(index_); }
  Time deadline() const override { return has_news_ ? Time{} : lane.deadline(); }

  void advance(Time now) override {
    has_news_ = false;
    if (set_.readers_ != nullptr) set_.readers_->end_turn(index_);
    lane.advance(now);
    Outbox& outbox = lane.outbox();
    for (LaneIndex other = 0; other < outbox.orders.size(); ++other) {
      if (!outbox.orders[other].empty()) set_.workers_[other]->send(outbox.orders[other], now);
    }
    const std::size_t usual = outbox.reports.size();
    set_.threads_->post_to_head(
        [this, reports = std::exchange(outbox.reports, {}),
         figures = lane.figures()](Time) mutable { set_.hear(index_, reports, figures); });
    outbox.reports.reserve(usual);
  }

  Lane lane;

 private:
  LaneSet& set_;
  const LaneIndex index_;
  bool has_news_ = false;
};

LaneSet::LaneSet(const Hop& hop, wire::Network& network, wire::Lanes* threads, LaneReaders* readers)
    : threads_(threads != nullptr && threads->count() > 0 ? threads : nullptr),
      readers_(readers),
      orders_(threads_ != nullptr ? threads_->count() : 1),
      figures_(size()) {
  for (LaneIndex lane = 0; lane < size(); ++lane) {
    workers_.push_back(std::make_unique<Worker>(
        *this, hop, lane, threads_ != nullptr ? threads_->network(lane) : network));
  }
  for (LaneIndex lane = 0; lane < this->threads(); ++lane) threads_->start(lane, *workers_[lane]);
}

LaneSet::~LaneSet() {
  if (threads_ != nullptr) threads_->stop();
}

void LaneSet::post_to_all(const Order& order) {
  for (LaneIndex lane = 0; lane < size(); ++lane) post(lane, order);
}

void LaneSet::hand_over(Time now, Time meant_for) {
  has_orders_ = false;
  if (threads_ != nullptr) {
    for (LaneIndex lane = 0; lane < size(); ++lane) {
      if (!orders_[lane].empty()) workers_[lane]->send(orders_[lane], now);
    }
    return;
  }
  Lane& lane = workers_.front()->lane;
  lane.take(now, orders_.front(), meant_for);
  orders_.front().clear();
  lane.advance(now);
  hear(0, lane.outbox().reports, lane.figures());
}

void LaneSet::hear(LaneIndex lane, std::vector<Report>& reports, const Figures& figures) {
  reports_.insert(reports_.end(), reports.begin(), reports.end());
  reports.clear();
  figures_[lane] = figures;
}

void LaneSet::take_reports(std::vector<Report>& reports) {
  reports.clear();
  reports.swap(reports_);
}

Time LaneSet::deadline() const {
  if (has_orders_ || has_reports()) return Time{};
  return threads_ != nullptr ? kNever : figures_.front().deadline;
}

Traffic LaneSet::sent() const {
  Traffic sum;
  for (const Figures& lane : figures_) {
    sum.service += lane.sent.service;
    sum.interaction += lane.sent.interaction;
    sum.parity += lane.sent.parity;
    sum.repair += lane.sent.repair;
    sum.padding += lane.sent.padding;
  }
  return sum;
}

Work LaneSet::work() const {
  Work sum;
  for (const Figures& lane : figures_) {
    sum.trains += lane.work.trains;
    sum.blocks += lane.work.blocks;
    sum.asks += lane.work.asks;
  }
  return sum;
}

bool LaneSet::is_short_of_spare(Time now) const {
  return std::ranges::any_of(figures_, [now](const Figures& lane) {
    return now > lane.pressure.full_from && lane.pressure.soonest_shown < now + kVerySoon;
  });
}

bool LaneSet::is_behind(Time now) const {
  return std::ranges::any_of(figures_, [now](const Figures& lane) {
    return lane.pressure.oldest_lease < now - kLongWait;
  });
}

bool LaneSet::owes_film() const {
  return std::ranges::any_of(figures_,
                             [](const Figures& lane) { return lane.pressure.owed_waits; });
}

Duration LaneSet::lateness(Time now) const {
  Duration latest{};
  for (const Figures& lane : std::span(figures_).first(threads())) {
    if (lane.at > now - kLongSilence) latest = std::max(latest, lane.late);
    if (lane.deadline < now - kLongSilence) latest = std::max(latest, now - lane.deadline);
  }
  return latest;
}

}  // namespace kvod::transport
