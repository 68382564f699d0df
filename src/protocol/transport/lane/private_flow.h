#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/transport/lane/backlog.h"
#include "protocol/transport/lane/line.h"
#include "protocol/transport/lane/requests.h"
#include "protocol/transport/lane/service_group_limit.h"
#include "protocol/transport/lane/start.h"

namespace kvod::transport {

// What a lane knows of a box or an access node.
struct Recipient {
  Recipient(const Hop& hop, ReceiverId its_id, Address its_address, Appetite appetite)
      : id(its_id),
        address(its_address),
        title_rate(appetite.title),
        line(hop, appetite),
        asks(hop) {}

  ReceiverId id;
  Address address;
  Rate title_rate;
  Line line;
  LeaseClock asks;  // pays for what it asks for by name, and for its part of its groups' parity
  std::optional<Phase> picture;  // a node has many, and so none
  ServiceGroupLimit* service_group = nullptr;
  std::optional<LeaseClock> intake;  // this sender's share of what a node's link has to spare
  bool obeys = true;
  bool is_watched = false;
};

// All that goes to one rider by unicast: its film and what it has asked for, in the order in
// which they will be shown. Its leases for film pay for either, since a block with a hole is of no
// use.
class PrivateFlow final : public Flow {
 public:
  PrivateFlow(const Hop& hop, Outbox& outbox, ParityCache& parity, Recipient& receiver);

  void attach(Backlog& backlog) { backlogs_.push_back(&backlog); }
  void detach(Backlog& backlog);
  void add(Backlog& backlog, const order::Add& order);
  void finish_showing(Time now);
  void lease_start(Time now, const order::LeaseStart& order);

  // False if nothing will be sent for it. With no `block`, the head is asked for that.
  bool ask(Time now, Requests::Request request, wire::BlockRef block);
  std::span<Backlog* const> backlogs() const { return backlogs_; }
  Requests& requests() { return requests_; }

  void prefetch(int step) const override;
  Bid bid(Time now) override;
  Trains take(const Turn& turn) override;
  void note_departure(Time at) override;

 private:
  bool goes_before(Time now, Time shown_at, const Requests::Request& request) const;
  void offer_leases(Time now, Bid& bid);
  void hold_to_service_group(Time now, Bid& bid);
  void hold_to_intake(Time now, Bid& bid);
  void choose_film(Time now, Bid& bid);
  Trains cut_film(Time now, std::size_t most);

  const Hop& hop_;
  Outbox& outbox_;
  ParityCache& parity_;
  Recipient& receiver_;
  absl::InlinedVector<Backlog*, 3> backlogs_;
  Requests requests_;

  PlayLease play_;
  Start start_;
  LeaseClock start_lease_;
  Time started_at_;
  double loss_ = 0;  // that a start's parity allows for
  bool starts_with_parity_ = false;

  // What it has bid: a request, or else a backlog's first block.
  Requests::Request* request_ = nullptr;
  Backlog* backlog_ = nullptr;
  Shipment* film_ = nullptr;
  bool is_from_spare_ = false;  // of the box's service group, or of the node's intake
};

}  // namespace kvod::transport
