#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "protocol/transport/lane/group_flow.h"
#include "protocol/transport/lane/private_flow.h"
#include "protocol/transport/lane/scheduler.h"

namespace kvod::transport {

// Paces, sends and repairs the film of some riders and groups, on one thread. It is given whole
// blocks, so nobody else has anything to do for a train.
class Lane {
 public:
  Lane(const Hop& hop, LaneIndex index, std::size_t lanes, wire::Network& network)
      : hop_(hop), index_(index), outbox_(lanes), outlet_(network) {}
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  // `meant_for`: when they should have been given, if their sender is running late.
  void take(Time now, std::vector<Order>& orders, Time meant_for);
  void advance(Time now);
  Time deadline() const { return scheduler_.deadline(); }

  // What the head would order for a box that has lost these packets, if the block is on its way to
  // the box by unicast, or is the last that one of its rides has sent.
  std::optional<order::Ask> ask_for_just_sent(ReceiverId box, const wire::BlockName& name,
                                              PacketList packets);

  LaneIndex index() const { return index_; }
  Outbox& outbox() { return outbox_; }
  Figures figures() const;

 private:
  struct Client {
    Client(const Hop& hop, Outbox& outbox, ParityCache& parity, ReceiverId id, Address address,
           Appetite appetite)
        : receiver(hop, id, address, appetite), own(hop, outbox, parity, receiver) {}

    Recipient receiver;
    PrivateFlow own;  // of its first rider, which carries what it asks for too
    std::map<sharing::RiderId, PrivateFlow> feeds;
  };
  struct Ride {
    Ride(PrivateFlow& its_flow, const order::OpenRide& order, Outbox& outbox)
        : flow(its_flow), backlog(order.id, order.course, outbox) {}

    PrivateFlow& flow;
    Backlog backlog;
  };
  struct Group {
    std::shared_ptr<GroupLoad> load;
    std::unique_ptr<GroupFlow> flow;  // if it is this lane's
  };

  void obey(Time now, order::AddReceiver& order);
  void obey(Time now, order::RemoveReceiver& order);
  void obey(Time now, order::Describe& order);
  void obey(Time now, order::Seat& order);
  void obey(Time now, order::ShareLine& order);
  void obey(Time now, order::WatchLine& order);
  void obey(Time now, order::LeaseAsks& order);
  void obey(Time now, order::LeaseStart& order);
  void obey(Time now, order::FinishShowing& order);
  void obey(Time now, order::RetireFeed& order);
  void obey(Time now, order::OpenRide& order);
  void obey(Time now, order::CloseRide& order);
  void obey(Time now, order::OpenGroup& order);
  void obey(Time now, order::CloseGroup& order);
  void obey(Time now, order::FitGroup& order);
  void obey(Time now, order::GroupTrains& order);
  void obey(Time now, order::Load& order);
  void obey(Time now, order::Add& order);
  void obey(Time now, order::Deliver& order);
  void obey(Time now, order::Skip& order);
  void obey(Time now, order::ChargeParity& order);
  void obey(Time now, order::PayParity& order);
  void obey(Time now, order::Ask& order);
  void obey(Time now, order::DeliverAsked& order);
  void obey(Time now, order::TrimAsk& order);
  void obey(Time now, order::Limits& order);
  void obey(Time now, order::LimitServiceGroup& order);
  void obey(Time now, order::LimitIntake& order);
  void obey(Time now, order::GiveWay& order);
  // To another lane, or at once to this one.
  template <typename Message>
  void pass(Time now, LaneIndex lane, Message order);

  bool visit(Time now, order::Ask& ask, const order::Ask::Stop& stop);
  bool share_repair(Time now, GroupFlow& group, order::Ask& ask, std::size_t riders);
  void answer(Time now, order::Ask& ask);

  LaneIndex lane_of_asks(ReceiverId id) const;
  Client* find_client(ReceiverId id);
  PrivateFlow& flow_of(sharing::RiderId rider);
  GroupFlow* find_group(BacklogId id);
  // Of a ride or a group that is open.
  std::pair<Flow&, Backlog&> parts_of(BacklogId id);
  Time meant_for(Time now) const;

  const Hop hop_;
  const LaneIndex index_;
  Outbox outbox_;
  ParityCache parity_;
  Outlet outlet_;
  Scheduler scheduler_{outlet_};
  ParityLevel::Experience experience_{};
  absl::node_hash_map<ServiceGroupId, ServiceGroupLimit> service_groups_;
  // Nothing may depend on the order of these three. The last two are by their backlogs' serials.
  absl::node_hash_map<ReceiverId, Client> clients_;
  absl::node_hash_map<std::uint64_t, Ride> rides_;
  absl::flat_hash_map<std::uint64_t, Group> groups_;
  Time advanced_at_;
  std::optional<Time> due_;  // when the next turn was, before orders made it sooner
  Duration late_{};
  Work work_;
};

}  // namespace kvod::transport
