#pragma once

#include <memory>

#include "protocol/transport/lane/backlog.h"
#include "protocol/transport/lane/line.h"
#include "protocol/transport/lane/parity_level.h"
#include "protocol/transport/lane/shared_repair.h"

namespace kvod::transport {

// A shared stream's multicast. To boxes it goes in even trains at a little over normal speed, and
// never waits for anybody's line. The stream's lease pays for the film, and its hearers' leases for
// the parity.
class GroupFlow final : public Flow {
 public:
  GroupFlow(const Hop& hop, Outbox& outbox, const order::OpenGroup& order, GroupLoad& load,
            ParityLevel::Experience& experience);

  void add(const order::Add& order);
  void fit(LineCapacity line) {
    narrowest_ = {std::min(narrowest_.rate, line.rate), std::min(narrowest_.queue, line.queue)};
  }
  void pay_parity(Time now, const order::PayParity& payment);

  void prefetch(int step) const override;
  Bid bid(Time now) override;
  Bid bid_for_ration(Time now) override;
  Trains take(const Turn& turn) override;

  Backlog& backlog() { return backlog_; }
  ParityLevel& parity() { return parity_; }
  SharedRepair& repair();

 private:
  void begin_block(Time now);
  std::size_t short_trains_in_one() const;
  void pace(const Turn& turn, double bytes);
  void set_load(double bytes_per_s);

  const Hop& hop_;
  Outbox& outbox_;
  ParityLevel::Experience& experience_;
  GroupLoad& load_;  // this lane's copy
  Backlog backlog_;
  Shipment* film_ = nullptr;  // that it has bid
  std::size_t hearers_ = 0;
  LineCapacity narrowest_;    // of their lines
  BlockIndex paid_for_ = -1;  // the latest block whose parity somebody has paid for
  double paid_ = 0;           // bytes
  ParityLevel parity_;
  PlayLease play_;
  LeaseClock parity_lease_;
  LeaseClock ration_;
  double normal_bytes_per_s_ = 0;  // with parity
  Time scheduled_at_;              // when the next train would go if none had been held up
  Time pace_at_;
  std::unique_ptr<SharedRepair> repair_;  // few groups ever need one
};

}  // namespace kvod::transport
