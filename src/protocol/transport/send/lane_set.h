#pragma once

#include <memory>
#include <vector>

#include "protocol/transport/lane/messages.h"
#include "protocol/transport/send/lane_readers.h"
#include "protocol/wire/lanes.h"

namespace kvod::transport {

// How many threads a budget is worth. With none, the head runs one lane itself, which costs least.
std::size_t lanes_for(Rate budget, double bitrate_kbps);

// A sender's lanes as its head sees them: it posts orders, and collects reports.
class LaneSet {
 public:
  // Without `threads`, or with a count of none, the one lane sends by `network`.
  LaneSet(const Hop& hop, wire::Network& network, wire::Lanes* threads,
          LaneReaders* readers = nullptr);
  ~LaneSet();

  std::size_t size() const { return orders_.size(); }
  std::size_t threads() const { return threads_ != nullptr ? size() : 0; }

  template <typename Message>
  void post(LaneIndex lane, Message order) {
    orders_[lane].emplace_back(std::move(order));
    has_orders_ = true;
  }
  void post_to_all(const Order& order);
  bool has_orders() const { return has_orders_; }
  // Hands over the orders, which were due at `meant_for`. A lane with no thread has its turn now.
  void hand_over(Time now, Time meant_for);

  // Replaces what is in `reports`.
  void take_reports(std::vector<Report>& reports);
  void add_report(const Report& report) { reports_.push_back(report); }
  bool has_reports() const { return !reports_.empty(); }
  Time deadline() const;

  // These are as old as each lane's last report.
  Traffic sent() const;
  Work work() const;
  // Film that will very soon be shown is waiting for spare capacity.
  bool is_short_of_spare(Time now) const;
  // The link is full, and film that is owed or leased is kept waiting.
  bool is_behind(Time now) const;
  bool owes_film() const;
  // Of the thread that is latest.
  Duration lateness(Time now) const;

 private:
  class Worker;

  void hear(LaneIndex lane, std::vector<Report>& reports, const Figures& figures);

  wire::Lanes* threads_;
  LaneReaders* readers_;  // a server has none
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::vector<Order>> orders_;  // by lane
  bool has_orders_ = false;
  std::vector<Report> reports_;
  std::vector<Figures> figures_;
};

}  // namespace kvod::transport
