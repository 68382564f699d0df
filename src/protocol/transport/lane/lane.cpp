#include "protocol/transport/lane/lane.h"

namespace kvod::transport {

void Lane::take(Time now, std::vector<Order>& orders, Time meant_for) {
  due_ = due_.value_or(deadline());
  for (Order& each : orders) {
    std::visit([&](auto& order) { obey(now, order); }, each);
  }
  due_ = std::min(*due_, meant_for);
}

Time Lane::meant_for(Time now) const {
  return std::min(now, std::max(due_.value_or(deadline()), advanced_at_));
}

void Lane::advance(Time now) {
  const Time due = meant_for(now);
  due_.reset();
  advanced_at_ = now;
  late_ = now - due;
  scheduler_.advance(now, due);
}

Figures Lane::figures() const {
  return {.sent = outlet_.sent(),
          .work = {outlet_.trains(), work_.blocks, work_.asks},
          .pressure = scheduler_.pressure(),
          .at = advanced_at_,
          .late = late_,
          .deadline = deadline()};
}

std::optional<order::Ask> Lane::ask_for_just_sent(ReceiverId box, const wire::BlockName& name,
                                                  PacketList packets) {
  const Client* client = find_client(box);
  if (client == nullptr || !client->receiver.picture) return std::nullopt;
  for (const Backlog* backlog : client->own.backlogs()) {
    const Course& course = backlog->course();
    wire::BlockRef block = course.name_of(name.index) == name ? backlog->find(name.index) : nullptr;
    if (!block) continue;
    return order::Ask{
        .id = box,
        .name = name,
        .packets = in_order(std::move(packets)),
        .shown_at = due_at(course.cadence, *client->receiver.picture, name.index),
        .weight = {.whole_block = bytes_in(course.cadence.block_length(), course.rate)},
        .stops = {{backlog->id()}},
        .block = std::move(block)};
  }
  return std::nullopt;
}

template <typename Message>
void Lane::pass(Time now, LaneIndex lane, Message order) {
  if (lane == index_) return obey(now, order);
  outbox_.orders[lane].emplace_back(std::move(order));
}

void Lane::obey(Time /*now*/, order::AddReceiver& order) {
  Client& client =
      clients_
          .try_emplace(order.id, hop_, outbox_, parity_, order.id, order.address, order.appetite)
          .first->second;
  if (const ServiceGroupId group = order.appetite.service_group; group != ServiceGroupId{}) {
    client.receiver.service_group = &service_groups_.try_emplace(group, hop_).first->second;
  }
}

void Lane::obey(Time /*now*/, order::RemoveReceiver& order) { clients_.erase(order.id); }

void Lane::obey(Time /*now*/, order::Describe& order) {
  Recipient& receiver = clients_.at(order.id).receiver;
  receiver.obeys = order.obeys;
  receiver.picture = order.picture;
}

void Lane::obey(Time now, order::Seat& order) {
  HeardGroups& heard = clients_.at(order.id).receiver.line.groups();
  const std::shared_ptr<GroupLoad>& load = groups_.at(order.group.serial).load;
  order.member ? heard.join(load) : heard.leave(now, *load);
}

void Lane::obey(Time now, order::ShareLine& order) {
  clients_.at(order.id).receiver.line.groups().share(now);
}

void Lane::obey(Time /*now*/, order::WatchLine& order) {
  Recipient& receiver = clients_.at(order.id).receiver;
  receiver.is_watched = true;
  outbox_.reports.emplace_back(report::LineBusy{order.id, receiver.line.busy_until()});
}

void Lane::obey(Time now, order::LeaseAsks& order) {
  Client& client = clients_.at(order.id);
  client.receiver.asks.set_rate(now, order.rate);
  scheduler_.wake(client.own);
}

void Lane::obey(Time now, order::LeaseStart& order) {
  PrivateFlow& flow = flow_of(order.rider);
  flow.lease_start(now, order);
  scheduler_.wake(flow);
}

void Lane::obey(Time now, order::FinishShowing& order) {
  PrivateFlow& flow = flow_of(order.rider);
  flow.finish_showing(now);
  scheduler_.wake(flow);
}

void Lane::obey(Time /*now*/, order::RetireFeed& order) {
  clients_.at(hop_.receiver_of(order.rider)).feeds.erase(order.rider);
}

void Lane::obey(Time /*now*/, order::OpenRide& order) {
  Ride& ride =
      rides_.try_emplace(order.id.serial, flow_of(order.rider), order, outbox_).first->second;
  ride.flow.attach(ride.backlog);
}

void Lane::obey(Time /*now*/, order::CloseRide& order) {
  const auto ride = rides_.extract(order.id.serial);
  ride.mapped().flow.detach(ride.mapped().backlog);
}

void Lane::obey(Time /*now*/, order::OpenGroup& order) {
  Group& group = groups_[order.id.serial];
  group.load =
      std::make_shared<GroupLoad>(GroupLoad::kUsualSpeed * hop_.bytes_at(order.course.rate));
  if (order.id.lane != index_) return;
  group.flow = std::make_unique<GroupFlow>(hop_, outbox_, order, *group.load, experience_);
}

void Lane::obey(Time /*now*/, order::CloseGroup& order) {
  groups_.extract(order.id.serial).mapped().load->bytes_per_s = 0;
}

void Lane::obey(Time /*now*/, order::FitGroup& order) {
  groups_.at(order.id.serial).flow->fit(order.line);
}

void Lane::obey(Time now, order::GroupTrains& order) {
  groups_.at(order.group.serial).load->long_until =
      order.are_long ? kNever : now + GroupLoad::kLongestPause;
}

void Lane::obey(Time /*now*/, order::Load& order) {
  const auto group = groups_.find(order.group.serial);
  if (group != groups_.end()) group->second.load->bytes_per_s = order.bytes_per_s;
}

void Lane::obey(Time /*now*/, order::Add& order) {
  if (const auto ride = rides_.find(order.id.serial); ride != rides_.end()) {
    ride->second.flow.add(ride->second.backlog, order);
    return scheduler_.wake(ride->second.flow);
  }
  GroupFlow& group = *groups_.at(order.id.serial).flow;
  group.add(order);
  scheduler_.wake(group);
}

void Lane::obey(Time /*now*/, order::Deliver& order) {
  ++work_.blocks;
  const auto [flow, backlog] = parts_of(order.id);
  backlog.deliver(std::move(order.block));
  scheduler_.wake(flow);
}

void Lane::obey(Time /*now*/, order::Skip& order) {
  const auto [flow, backlog] = parts_of(order.id);
  backlog.skip_to(order.until);
  scheduler_.wake(flow);
}

void Lane::obey(Time now, order::ChargeParity& order) {
  double paid = 0;
  for (const ReceiverId hearer : order.hearers) {
    LeaseClock& lease = clients_.at(hearer).receiver.asks;
    if (lease.credit_at() > now) continue;
    lease.charge(now, order.bytes_each);
    paid += order.bytes_each;
  }
  pass(now, order.group.lane, order::PayParity{order.group, order.block, paid});
}

void Lane::obey(Time now, order::PayParity& order) {
  GroupFlow* group = find_group(order.group);
  if (group == nullptr) return;
  group->pay_parity(now, order);
  scheduler_.wake(*group);
}

void Lane::obey(Time now, order::Ask& order) {
  ++work_.asks;
  for (; !order.stops.empty(); order.stops.pop_back()) {
    const order::Ask::Stop stop = order.stops.back();
    if (stop.backlog.lane != index_) {
      outbox_.orders[stop.backlog.lane].emplace_back(std::move(order));
      return;
    }
    if (!visit(now, order, stop)) return;
  }
  const LaneIndex lane = lane_of_asks(order.id);
  if (lane == index_) return answer(now, order);
  outbox_.orders[lane].emplace_back(std::move(order));
}

// False if nothing is left of the ask.
bool Lane::visit(Time now, order::Ask& ask, const order::Ask::Stop& stop) {
  const auto ride = rides_.find(stop.backlog.serial);
  GroupFlow* group = ride == rides_.end() ? find_group(stop.backlog) : nullptr;
  if (ride == rides_.end() && group == nullptr) return true;
  const Backlog& backlog = group != nullptr ? group->backlog() : ride->second.backlog;
  if (!backlog.trim(now, ask.name.index, ask.packets)) {
    outbox_.count("asks_ignored");
    return false;
  }
  // A block that is asked for whole may be damaged, and only its source can tell.
  if (!ask.block && !ask.packets.empty()) ask.block = backlog.find(ask.name.index);
  if (group == nullptr) return true;
  if (stop.counts_as_loss && !ask.packets.empty()) {
    group->parity().asked(ask.id, ask.name.index, ask.packets.size());
  }
  return stop.riders == 0 || share_repair(now, *group, ask, stop.riders);
}

// Strikes from an ask what a crowd has lost, which goes to the group. False if nothing is left.
bool Lane::share_repair(Time now, GroupFlow& group, order::Ask& ask, std::size_t riders) {
  SharedRepair& repair = group.repair();
  const SharedRepair::Riders* askers =
      ask.block ? repair.count(now, ask.block, ask.id, ask.packets, riders) : nullptr;
  const SharedPart part = repair.part_of(now, ask.name.index);
  if (askers != nullptr) {
    outbox_.count("repairs_shared");
    scheduler_.wake(repair);
    for (const ReceiverId id : *askers) {
      pass(now, lane_of_asks(id), order::TrimAsk{id, ask.name, part});
    }
  }
  return part.trim(ask.packets);
}

void Lane::answer(Time now, order::Ask& ask) {
  Client* client = find_client(ask.id);
  if (client == nullptr) return;
  PrivateFlow& flow = client->own;
  const std::size_t packets = ask.packets.size();
  const std::size_t waiting = flow.requests().size();
  if (!flow.ask(now, {ask.name, std::move(ask.packets), ask.shown_at}, std::move(ask.block))) {
    return outbox_.count("asks_ignored");
  }
  scheduler_.wake(flow);
  outbox_.reports.emplace_back(
      report::Asked{ask.id, packets, flow.requests().size() > waiting, ask.weight});
}

void Lane::obey(Time now, order::DeliverAsked& order) {
  PrivateFlow& flow = clients_.at(order.id).own;
  flow.requests().deliver(now, std::move(order.block));
  scheduler_.wake(flow);
}

void Lane::obey(Time /*now*/, order::TrimAsk& order) {
  if (Client* client = find_client(order.id)) client->own.requests().trim(order.name, order.part);
}

void Lane::obey(Time /*now*/, order::Limits& order) {
  outlet_.set_limits(order);
  scheduler_.ration(order.rationed);
}

void Lane::obey(Time now, order::LimitServiceGroup& order) {
  ServiceGroupLimit& limit = service_groups_.try_emplace(order.id, hop_).first->second;
  limit.spare = std::move(order.spare);
  limit.spare->set_rate(now, order.rate);
  limit.longest_train = order.longest_train;
}

void Lane::obey(Time now, order::LimitIntake& order) {
  std::optional<LeaseClock>& intake = clients_.at(order.id).receiver.intake;
  if (order.share == Rate::unlimited()) return intake.reset();
  if (!intake) intake.emplace(hop_);
  intake->set_rate(now, order.share);
}

void Lane::obey(Time now, order::GiveWay& order) { outlet_.give_way(meant_for(now), order.time); }

LaneIndex Lane::lane_of_asks(ReceiverId id) const {
  return lane_of(hop_.first_rider_of(id), outbox_.orders.size());
}

Lane::Client* Lane::find_client(ReceiverId id) {
  const auto found = clients_.find(id);
  return found == clients_.end() ? nullptr : &found->second;
}

PrivateFlow& Lane::flow_of(sharing::RiderId rider) {
  Client& client = clients_.at(hop_.receiver_of(rider));
  if (rider == hop_.first_rider_of(client.receiver.id)) return client.own;
  return client.feeds.try_emplace(rider, hop_, outbox_, parity_, client.receiver).first->second;
}

GroupFlow* Lane::find_group(BacklogId id) {
  const auto found = groups_.find(id.serial);
  return found == groups_.end() ? nullptr : found->second.flow.get();
}

std::pair<Flow&, Backlog&> Lane::parts_of(BacklogId id) {
  if (const auto ride = rides_.find(id.serial); ride != rides_.end()) {
    return {ride->second.flow, ride->second.backlog};
  }
  GroupFlow& group = *groups_.at(id.serial).flow;
  return {group, group.backlog()};
}

}  // namespace kvod::transport
