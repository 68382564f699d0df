#include "protocol/transport/send/sender.h"

#include <ranges>

namespace kvod::transport {

Sender::Sender(const Hop& hop, const Directory& directory, wire::Network& network,
               BlockSource& source, Listener& listener, Counters& counters)
    : hop_(hop),
      directory_(directory),
      depot_{source, counters},
      outlet_(hop.bytes_at(hop.streams), network),
      surroundings_{hop_, depot_, scheduler_, listener, GroupPool(hop.groups)},
      nobody_(reserve_group()) {}

Receiver& Sender::add_receiver(ReceiverId id, Address address, Receiver::Version version) {
  return clients_.try_emplace(id, hop_, id, address, version).first->second.receiver;
}

void Sender::remove_receiver(Time now, ReceiverId id) {
  Client& client = clients_.at(id);
  while (!client.seats.empty()) unseat(now, client, client.seats.back());
  clients_.erase(id);
}

void Sender::open(Time now, StreamId id, TitleId title, Track track, Phase phase) {
  const Title* known = directory_.find(title);
  if (known == nullptr || streams_.contains(id)) return;
  Running& running = by_title_.try_emplace(title, Running{known->timeline}).first->second;
  const Course course{id, title, track, running.timeline, known->rate, phase};
  running.streams.push_back(&streams_.try_emplace(id, now, surroundings_, course).first->second);
}

void Sender::ride(Time now, StreamId id, sharing::RiderId rider, const BlockSet& blocks) {
  const auto found = streams_.find(id);
  Client* client = client_of(rider);
  if (found == streams_.end() || client == nullptr) return;
  Stream& stream = found->second;
  if (stream.ride(now, rider, flow_of(*client, rider), blocks)) {
    client->seats.push_back({rider, &stream});
  }
  ticks_.fire_soon(stream);
}

void Sender::close(Time now, StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  found->second.close(now);
  ticks_.fire_soon(found->second);
}

void Sender::finish_showing(Time now, sharing::RiderId viewer) {
  if (Client* client = client_of(viewer)) flow_of(*client, viewer).finish_showing(now);
}

void Sender::drop(Time now, sharing::RiderId rider) {
  Client* client = client_of(rider);
  if (client == nullptr) return;
  for (std::size_t i = client->seats.size(); i-- > 0;) {
    if (client->seats[i].rider == rider) unseat(now, *client, client->seats[i]);
  }
  retire_flow(*client, rider);
}

void Sender::lease_start(Time now, sharing::RiderId rider, Rate rate, Time until) {
  Client* client = client_of(rider);
  if (client == nullptr) return;
  PrivateFlow& flow = flow_of(*client, rider);
  flow.lease_start(now, rate, until);
  scheduler_.wake(flow);
}

void Sender::lease_asks(Time now, sharing::RiderId rider, Rate rate) {
  Client* client = client_of(rider);
  if (client == nullptr) return;
  client->asks_leased[rider] = rate;
  if (rate <= Rate{}) client->asks_leased.erase(rider);
  Rate sum;
  for (const Rate each : std::views::values(client->asks_leased)) sum += each;
  client->receiver.asks.set_rate(now, sum);
  scheduler_.wake(flow_of(*client, hop_.first_rider_of(client->receiver.id())));
}

void Sender::show(sharing::RiderId viewer, Phase picture) {
  if (Client* client = client_of(viewer)) client->receiver.picture = picture;
}

ByteCount Sender::backlog(sharing::RiderId rider) const {
  const PrivateFlow* flow = own_flow(rider);
  return flow == nullptr ? ByteCount{} : flow->backlog();
}

bool Sender::gains_slowly(Time now, sharing::RiderId rider) const {
  const PrivateFlow* flow = own_flow(rider);
  return flow != nullptr && flow->gains_slowly(now);
}

bool Sender::repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets,
                    bool second_source) {
  std::ranges::sort(packets);
  packets.erase(std::unique(packets.begin(), packets.end()), packets.end());
  Client& client = clients_.at(id);
  ByteCount whole_block;  // if a stream has sent it
  std::size_t sharers = 1;
  for (const auto& [rider, stream] : client.seats) {
    if (stream->course().name_of(name.index) != name) continue;
    if (!stream->trim_ask(now, rider, name.index, packets)) return false;
    if (name.track == Track::kPlay) {
      whole_block = bytes_in(stream->course().timeline.block_length(), stream->course().rate);
    }
    sharers = std::max(sharers, stream->sharers(rider, name.index));
    if (!congested_) stream->note_loss(rider, name.index, packets.size());
    if (!stream->share_repair(now, rider, name.index, packets)) return true;
  }
  PrivateFlow& flow = flow_of(client, hop_.first_rider_of(id));
  const auto lost = static_cast<double>(packets.size());
  const std::size_t waiting = flow.asks_waiting();
  if (!flow.ask(now, name, std::move(packets), shown_at(now, client.receiver, name))) return false;
  scheduler_.wake(flow);
  // To ask again for what has yet to be repaired is no further loss.
  if (flow.asks_waiting() > waiting && !second_source) {
    const ByteCount film = hop_.count_of(lost * wire::kMaxPayload);
    asked_ += lost > 0 ? film : whole_block;
    // One who has been shed asks for the rest of what was never sent.
    const bool is_served = whole_block > ByteCount{} && !client.asks_leased.empty();
    if (is_served) lost_ += film / static_cast<double>(sharers);
  }
  if (!congested_) client.receiver.losses.asked += lost;
  return true;
}

// What a node asks for, or a scan, is wanted at once.
Time Sender::shown_at(Time now, const Receiver& receiver, const wire::BlockName& name) const {
  const Title* title = directory_.find(name.title);
  if (!receiver.picture || name.track != Track::kPlay || title == nullptr) return now;
  return due_at(title->timeline, *receiver.picture, name.index);
}

LinkMeter::Use Sender::link_use() const {
  const ByteCount padding = hop_.count_of(outlet_.sent().padding);
  return {hop_.count_of(outlet_.sent().total()) - padding,
          asked_,
          padding,
          outlet_.times_crowded(),
          lost_,
          hop_.count_of(wire::kMaxPayload)};
}

void Sender::follow(const LinkMeter::Orders& orders) {
  congested_ = orders.congested;
  const Rate padding = nobody_ ? orders.padding : Rate{};
  outlet_.set_rate(hop_.bytes_at(std::max(orders.capacity, padding)), orders.silent_until);
  outlet_.set_padding(hop_.bytes_at(padding), nobody_.value_or(Address{}));
}

void Sender::arrived(Time now, const wire::BlockName& name) {
  for (const FlowId id : depot_.waiters.take(name)) {
    if (Flow* flow = find_flow(now, id, name)) scheduler_.wake(*flow);
  }
}

// Null if it has ended. Otherwise it has been told of the block.
Flow* Sender::find_flow(Time now, FlowId id, const wire::BlockName& arrived) {
  if (const auto* stream = std::get_if<StreamId>(&id)) {
    const auto found = streams_.find(*stream);
    return found == streams_.end() ? nullptr : found->second.group();
  }
  const auto rider = std::get<sharing::RiderId>(id);
  Client* client = client_of(rider);
  if (client == nullptr || !client->flows.contains(rider)) return nullptr;
  PrivateFlow& flow = client->flows.at(rider);
  flow.arrived(now, arrived);
  return &flow;
}

Time Sender::meant_for(Time now) const { return std::min(now, std::max(deadline(), advanced_at_)); }

void Sender::advance(Time now) {
  const Time due = meant_for(now);
  advanced_at_ = now;
  while (Stream* stream = ticks_.take(now)) tick(now, *stream);
  scheduler_.advance(now, due);
}

void Sender::tick(Time now, Stream& stream) {
  const Stream::Outcome outcome = stream.advance(now);
  for (const sharing::RiderId rider : outcome.finished) {
    unseat(now, *client_of(rider), {rider, &stream});
  }
  if (!stream.is_over()) return ticks_.set(stream, std::max(outcome.again, now + Duration(1)));
  const Course course = stream.course();
  Running& running = by_title_.at(course.title);
  std::erase(running.streams, &stream);
  streams_.erase(course.stream);
  if (running.streams.empty()) by_title_.erase(course.title);
}

Sender::Client* Sender::client_of(sharing::RiderId rider) {
  const auto found = clients_.find(hop_.receiver_of(rider));
  return found == clients_.end() ? nullptr : &found->second;
}

const PrivateFlow* Sender::own_flow(sharing::RiderId rider) const {
  const auto client = clients_.find(hop_.receiver_of(rider));
  if (client == clients_.end()) return nullptr;
  const auto flow = client->second.flows.find(rider);
  return flow == client->second.flows.end() ? nullptr : &flow->second;
}

PrivateFlow& Sender::flow_of(Client& client, sharing::RiderId rider) {
  return client.flows.try_emplace(rider, hop_, depot_, rider, client.receiver).first->second;
}

void Sender::unseat(Time now, Client& client, Seat seat) {
  seat.stream->remove(now, seat.rider);
  ticks_.fire_soon(*seat.stream);
  std::erase(client.seats, seat);
  retire_flow(client, seat.rider);
}

// A feed's flow goes with its last ride. The receiver's own stays, for what it asks.
void Sender::retire_flow(Client& client, sharing::RiderId rider) const {
  const auto flow = client.flows.find(rider);
  if (flow == client.flows.end() || rider == hop_.first_rider_of(client.receiver.id())) return;
  if (!flow->second.has_rides()) client.flows.erase(flow);
}

std::vector<BlockRange> Sender::awaited(TitleId title, Track track) const {
  std::vector<BlockRange> ranges;
  const auto found = by_title_.find(title);
  if (found == by_title_.end()) return ranges;
  for (const Stream* stream : found->second.streams) {
    if (stream->course().track == track) stream->list_awaited(ranges);
  }
  return ranges;
}

Sender::Census Sender::census() const {
  Census census;
  for (const Stream& stream : std::views::values(streams_)) {
    if (!stream.is_running()) continue;
    ++census.streams;
    if (stream.group() != nullptr) ++census.shared;
    if (stream.course().purpose == wire::Purpose::kInteraction) ++census.interaction;
  }
  return census;
}

}  // namespace kvod::transport
