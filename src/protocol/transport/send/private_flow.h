#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/transport/send/backlog.h"
#include "protocol/transport/send/receiver.h"
#include "protocol/transport/send/requests.h"

namespace kvod::transport {

// All that goes to one rider by unicast: its film and what it has asked for, in the order in
// which they will be shown. Its leases for film pay for either, since a block with a hole is of no
// use.
class PrivateFlow final : public Flow {
 public:
  PrivateFlow(const Hop& hop, Depot& depot, sharing::RiderId rider, Receiver& receiver);

  void attach(Backlog& backlog) { backlogs_.push_back(&backlog); }
  void detach(Backlog& backlog) { backlogs_.erase(std::ranges::find(backlogs_, &backlog)); }
  void finish_showing(Time now);
  bool has_rides() const { return !backlogs_.empty(); }

  ByteCount backlog() const;
  // Its backlog is not leased to go much faster than it is shown.
  bool gains_slowly(Time now) const {
    return (starts_slowly_ || now >= start_until_) && backlog() > ByteCount{};
  }

  void lease_start(Time now, Rate rate, Time until);
  PlayLease& play_lease() { return play_; }
  // A viewer is waiting for the next blocks.
  bool is_starting(Time now) const { return starting_ > 0 && now < start_until_; }

  bool ask(Time now, const wire::BlockName& name, PacketList packets, Time shown_at);
  void trim_ask(const wire::BlockName& name, Requests::Trim trim) { requests_.trim(name, trim); }
  std::size_t asks_waiting() const { return requests_.size(); }
  void arrived(Time now, const wire::BlockName& name) { requests_.arrived(now, name); }

  void prefetch(int step) const override;
  Bid bid(Time now) override;
  Trains take(const Turn& turn) override;

  Receiver& receiver() const { return receiver_; }

 private:
  bool goes_before(Time now, Time shown_at, const Requests::Request& request) const;
  void offer_leases(Time now, Bid& bid);
  void choose_film(Time now, Bid& bid);
  Trains cut_film(Time now, std::size_t most);

  const Hop& hop_;
  Depot& depot_;
  sharing::RiderId rider_;
  Receiver& receiver_;
  absl::InlinedVector<Backlog*, 3> backlogs_;
  Requests requests_;

  PlayLease play_;
  LeaseClock start_;
  Time started_at_;
  Time start_until_;
  bool starts_slowly_ = false;
  bool starts_with_parity_ = false;
  int starting_ = 0;  // blocks

  // What it has bid: a request, or else a backlog's first block.
  Requests::Request* request_ = nullptr;
  Backlog* backlog_ = nullptr;
  Shipment* film_ = nullptr;
};

}  // namespace kvod::transport
