#pragma once

#include <functional>
#include <memory>

#include "protocol/transport/send/backlog.h"
#include "protocol/transport/send/parity_level.h"
#include "protocol/transport/send/receiver.h"
#include "protocol/transport/send/shared_repair.h"

namespace kvod::transport {

// A shared stream's multicast. To boxes it goes in short trains at a little over normal speed, and
// never waits for anybody's line. The stream's lease pays for the film, and its hearers' leases for
// the parity.
class GroupFlow final : public Flow {
 public:
  // Who has been promised the block by this group.
  using Hearers = std::function<std::vector<Receiver*>(BlockIndex)>;

  GroupFlow(const Hop& hop, Depot& depot, const Course& course, Address address,
            ParityLevel::Experience& experience, Hearers hearers);
  ~GroupFlow() override { load_->bytes_per_s = 0; }

  // Queues a block that has just fallen due, with the stream's lease.
  void add(BlockIndex block, Time leased_until);

  void prefetch(int step) const override;
  Bid bid(Time now) override;
  Trains take(const Turn& turn) override;

  // Its source has held it up, and a block that is added now would be late too.
  bool is_in_arrears(Time now) const;
  const Backlog& backlog() const { return backlog_; }
  std::shared_ptr<const GroupLoad> load() const { return load_; }
  ParityLevel& parity() { return parity_; }
  SharedRepair& repair();

 private:
  bool is_of_use(Time now, BlockIndex block);
  void begin_block(Time now);
  void pace(const Turn& turn, double bytes);
  void share_out(Time now, const std::vector<Receiver*>& hearers, std::size_t parity);

  const Hop& hop_;
  Depot& depot_;
  ParityLevel::Experience& experience_;
  Hearers hearers_;
  std::shared_ptr<GroupLoad> load_;
  Backlog backlog_;
  Shipment* film_ = nullptr;  // that it has bid
  BlockIndex checked_ = -1;   // and found to be of use to some hearer
  Time checked_at_;
  ParityLevel parity_;
  PlayLease play_;
  LeaseClock parity_lease_;
  double normal_bytes_per_s_ = 0;  // with parity
  Time scheduled_at_;              // when the next train would go if none had been held up
  Time pace_at_;
  std::unique_ptr<SharedRepair> repair_;  // few groups ever need one
};

}  // namespace kvod::transport
