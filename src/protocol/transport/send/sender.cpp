#include "protocol/transport/send/sender.h"

#include <ranges>

#include "base/core/prefetch.h"
#include "protocol/transport/lane/outlet.h"
#include "protocol/transport/lane/service_group_limit.h"

namespace kvod::transport {

Sender::Sender(const Hop& hop, const Directory& directory, wire::Network& network,
               BlockSource& source, Listener& listener, Counters& counters, wire::Lanes* threads,
               LaneReaders* readers)
    : hop_(hop),
      directory_(directory),
      lanes_(hop, network, threads, readers),
      depot_(source, lanes_, counters),
      surroundings_{hop_, depot_, shares_, listener, GroupPool(hop.groups)},
      shares_(hop_, lanes_, reserve_group()) {}

Duration Sender::rest_after_restart() const {
  const Duration ahead = Outlet::most_ahead(hop_.bytes_at(hop_.streams), lanes_.size());
  return std::min(Outlet::kWindow, 2 * ahead);
}

Receiver& Sender::add_receiver(ReceiverId id, Address address, Receiver::Version version,
                               Appetite appetite) {
  return clients_.try_emplace(id, hop_, lanes_, id, address, version, appetite)
      .first->second.receiver;
}

void Sender::remove_receiver(Time now, ReceiverId id) {
  Client& client = clients_.at(id);
  while (!client.seats.empty()) unseat(now, client, client.seats.rbegin()->second.back());
  shares_.book(client.receiver.lane(), Rate{} - client.asks);
  clients_.erase(id);
}

void Sender::open(Time now, StreamId id, TitleId title, Track track, Phase phase) {
  const Title* known = directory_.find(title);
  if (known == nullptr || streams_.contains(id)) return;
  Running& running = by_title_.try_emplace(title, Running{known->timeline}).first->second;
  const Course course{id, title, track, running.timeline.cadence(), known->rate, phase};
  running.streams.push_back(
      &streams_.try_emplace(id, now, surroundings_, course, running.timeline).first->second);
}

void Sender::ride(Time now, StreamId id, sharing::RiderId rider, const BlockSet& blocks) {
  const auto found = streams_.find(id);
  Client* client = client_of(rider);
  if (found == streams_.end() || client == nullptr) return;
  follow_extension(found->second.course().title);
  Stream& stream = found->second;
  if (stream.ride(now, rider_of(*client, rider), blocks)) {
    client->seats[stream.course().title].push_back({rider, &stream});
  }
  review_soon(now, stream);
}

// The streams of a recording that is extended may run on to its new end.
void Sender::follow_extension(TitleId title) {
  Extent& extent = by_title_.at(title).timeline.extent;
  if (const Title* known = extent.live_since ? directory_.find(title) : nullptr) {
    extent.end = std::max(extent.end, known->timeline.extent.end);
  }
}

void Sender::close(Time now, StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  found->second.close(now);
  ticks_.fire_soon(found->second);
}

void Sender::finish_showing(Time /*now*/, sharing::RiderId viewer) {
  if (const Rider* rider = find_rider(viewer)) {
    lanes_.post(rider->lane, order::FinishShowing{viewer});
  }
}

void Sender::drop(Time now, sharing::RiderId id) {
  Client* client = client_of(id);
  if (client == nullptr) return;
  for (const Rider* rider = find_rider(id); rider != nullptr && !rider->rides.empty();
       rider = find_rider(id)) {
    unseat(now, *client, {id, &streams_.at(rider->rides.back()->course().stream)});
  }
  retire_feed(*client, id);
}

void Sender::lease_start(Time now, sharing::RiderId id, Rate rate, Time until) {
  Client* client = client_of(id);
  if (client == nullptr) return;
  Rider& rider = rider_of(*client, id);
  rider.start = Start::of(hop_, now, rate, until);
  // What is brisk for one stream is slow for a title of three. And the groups that the box is about
  // to join may take most of a slow line.
  const Rate title = rider.rides.empty() ? kOneStream : rider.rides.front()->course().rate;
  const double size = std::max(1.0, to_streams(title));
  rider.start.is_slow |=
      rate < size * Start::kBrisk || rider.receiver.line().rate < size * sharing::kUsualLine;
  shares_.book(rider.lane, rate, until);
  lanes_.post(rider.lane,
              order::LeaseStart{id, rate, until, rider.receiver.losses.expected_loss()});
}

void Sender::lease_asks(Time /*now*/, sharing::RiderId rider, Rate rate) {
  Client* client = client_of(rider);
  if (client == nullptr) return;
  client->asks_leased[rider] = rate;
  if (rate <= Rate{}) client->asks_leased.erase(rider);
  Rate sum;
  for (const Rate each : std::views::values(client->asks_leased)) sum += each;
  const Receiver& receiver = client->receiver;
  shares_.book(receiver.lane(), sum - std::exchange(client->asks, sum));
  lanes_.post(receiver.lane(), order::LeaseAsks{receiver.id(), sum});
}

void Sender::limit_spare(const ServiceGroup& group, Rate spare) {
  std::shared_ptr<SharedSpare>& shared = spares_[group.id()];
  if (!shared) shared = std::make_shared<SharedSpare>(hop_);
  lanes_.post_to_all(
      order::LimitServiceGroup{group.id(), shared, spare,
                               ServiceGroupLimit::longest_train_for(hop_.bytes_at(group.streams))});
}

void Sender::limit_intake(ReceiverId node, Rate share) {
  // What is not a number becomes the least too.
  constexpr Rate kLeast = from_streams(0.01);
  const Rate believed = std::max(kLeast, share);
  lanes_.post_to_all(order::LimitIntake{node, believed / static_cast<double>(lanes_.size())});
}

void Sender::show(sharing::RiderId viewer, Phase picture) {
  if (Client* client = client_of(viewer)) client->receiver.show(picture);
}

void Sender::skip_to(sharing::RiderId id, BlockIndex block) {
  const Rider* rider = find_rider(id);
  if (rider == nullptr) return;
  for (const Consignment* ride : rider->rides) depot_.consignment(ride->id())->skip_to(block);
}

ByteCount Sender::backlog(sharing::RiderId id) const {
  const Rider* rider = find_rider(id);
  return rider == nullptr ? ByteCount{} : rider->backlog();
}

int Sender::free_groups(Time now, sharing::RiderId viewer) {
  Client* client = client_of(viewer);
  return client == nullptr ? 0 : client->receiver.free_groups(now);
}

bool Sender::gains_slowly(Time now, sharing::RiderId id) const {
  const Rider* rider = find_rider(id);
  return in_doubt_ || (rider != nullptr && rider->gains_slowly(now));
}

bool Sender::repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets,
                    bool second_source) {
  // Whole blocks are then missing because they are late, and second copies would make them later.
  if (packets.empty() && name.track == Track::kPlay && shares_.is_rationed() &&
      arrears().timeliness(now).misses_pictures) {
    return false;
  }
  Client& client = clients_.at(id);
  order::Ask ask{id,
                 name,
                 in_order(std::move(packets)),
                 shown_at(now, client, name),
                 {.second_source = second_source}};
  for (const auto& [rider, stream, track] : client.seats_in(name.title)) {
    if (track != name.track) continue;
    const Course& course = stream->course();
    if (!stream->route(now, rider, ask, congested_)) return false;
    if (name.track == Track::kPlay) {
      ask.weight.whole_block = bytes_in(course.cadence.block_length(), course.rate);
    }
  }
  const LaneIndex lane = ask.stops.empty() ? client.receiver.lane() : ask.stops.back().backlog.lane;
  lanes_.post(lane, std::move(ask));
  return true;
}

bool Sender::has_just_sent(ReceiverId box, const wire::BlockName& name) const {
  return std::ranges::any_of(clients_.at(box).seats_in(name.title), [&](const Seat& seat) {
    return seat.stream->course().name_of(name.index) == name &&
           seat.stream->has_just_sent(seat.rider, name.index);
  });
}

// What a node asks for, or a scan, is wanted at once.
Time Sender::shown_at(Time now, const Client& client, const wire::BlockName& name) const {
  const std::optional<Phase> picture = client.receiver.picture();
  if (!picture || name.track != Track::kPlay) return now;
  if (const std::span seats = client.seats_in(name.title); !seats.empty()) {
    return due_at(seats.front().stream->course().cadence, *picture, name.index);
  }
  const Title* title = directory_.find(name.title);
  return title == nullptr ? now : due_at(title->timeline, *picture, name.index);
}

LinkMeter::Use Sender::link_use() const {
  const Traffic sent = lanes_.sent();
  const ByteCount padding = hop_.count_of(sent.padding);
  return {hop_.count_of(sent.total()) - padding, asked_, padding, shares_.times_crowded(), lost_,
          hop_.count_of(wire::kMaxPayload)};
}

void Sender::follow(const LinkMeter::Orders& orders) {
  congested_ = orders.congested;
  narrow_ = orders.narrow;
  in_doubt_ = orders.in_doubt;
  shares_.follow(orders);
}

void Sender::arrived(Time /*now*/, const wire::BlockName& name) { depot_.arrived(name); }

// A lane on this thread answers at once, and may then have more to do.
void Sender::advance(Time now) {
  const Time meant_for = std::min({now, ticks_.next(), depot_.deadline()});
  bool is_first_round = true;
  do {
    hear_reports(now);
    tick_all_due(now);
    depot_.advance(now);
    shares_.deal(now);
    if (std::exchange(is_first_round, false) || lanes_.has_orders()) {
      lanes_.hand_over(now, meant_for);
    }
  } while (lanes_.has_reports());
}

// Little that the head reads is in the cache. In a short loop of their own, the misses of a turn's
// reports overlap, and so do those of its streams.
void Sender::hear_reports(Time now) {
  lanes_.take_reports(reports_);
  for (const Report& each : reports_) {
    if (const auto* gone = std::get_if<report::Gone>(&each)) {
      if (const Consignment* consignment = depot_.consignment(gone->id)) {
        prefetch(consignment, sizeof(Consignment));
        consignment->prefetch();
      }
    } else if (const auto* asked = std::get_if<report::Asked>(&each)) {
      if (const Client* client = find_client(asked->id)) prefetch(client, sizeof(Client));
    }
  }
  for (const Report& each : reports_) {
    std::visit([&](const auto& report) { hear(now, report); }, each);
  }
}

void Sender::hear(Time now, const report::Gone& report) {
  if (Consignment* consignment = depot_.consignment(report.id)) consignment->hear(now, report);
}

void Sender::hear(Time /*now*/, const report::GroupBegan& report) {
  const auto stream = streams_.find(report.stream);
  if (stream != streams_.end()) stream->second.share_out(report);
}

void Sender::hear(Time /*now*/, const report::Asked& report) {
  Client* client = find_client(report.id);
  if (client == nullptr) return;
  const auto lost = static_cast<double>(report.packets);
  if (!congested_) client->receiver.losses.asked += lost;
  // To ask again for what has yet to be repaired is no further loss.
  if (!report.is_new || report.weight.second_source) return;
  const ByteCount film = hop_.count_of(lost * wire::kMaxPayload);
  asked_ += lost > 0 ? film : report.weight.whole_block;
  // One who has been shed asks for the rest of what was never sent.
  const bool is_served = report.weight.whole_block > ByteCount{} && !client->asks_leased.empty();
  if (is_served) lost_ += film / static_cast<double>(report.weight.sharers);
}

void Sender::hear(Time now, const report::Lacks& report) {
  const Client* client = find_client(report.id);
  if (client == nullptr) return;
  if (wire::BlockRef block = depot_.find(now, report.name, report.id)) {
    lanes_.post(client->receiver.lane(), order::DeliverAsked{report.id, std::move(block)});
  }
}

void Sender::hear(Time /*now*/, const report::LineBusy& report) {
  if (Client* client = find_client(report.id)) client->receiver.note_line_busy(report.until);
}

void Sender::hear(Time /*now*/, const report::Event& report) { ++depot_.counters[report.counter]; }

void Sender::review_soon(Time now, Stream& stream) {
  const Time at = stream.review_at();
  at <= now ? ticks_.fire_soon(stream) : ticks_.set(stream, at);
}

void Sender::tick_all_due(Time now) {
  ticks_.for_each_due(now, [](const Stream& stream) { prefetch(&stream, sizeof stream); });
  ticks_.for_each_due(now, [](const Stream& stream) { stream.prefetch(); });
  while (Stream* stream = ticks_.take(now)) tick(now, *stream);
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

std::span<const Sender::Seat> Sender::Client::seats_in(TitleId title) const {
  const auto found = seats.find(title);
  return found == seats.end() ? std::span<const Seat>() : found->second;
}

Sender::Client* Sender::find_client(ReceiverId id) {
  const auto found = clients_.find(id);
  return found == clients_.end() ? nullptr : &found->second;
}

const Rider* Sender::find_rider(sharing::RiderId id) const {
  const auto client = clients_.find(hop_.receiver_of(id));
  if (client == clients_.end()) return nullptr;
  if (id == client->second.own.id) return &client->second.own;
  const auto feed = client->second.feeds.find(id);
  return feed == client->second.feeds.end() ? nullptr : &feed->second;
}

Rider& Sender::rider_of(Client& client, sharing::RiderId id) const {
  if (id == client.own.id) return client.own;
  return client.feeds.try_emplace(id, id, lane_of(id, lanes_.size()), client.receiver)
      .first->second;
}

void Sender::unseat(Time now, Client& client, Seat seat) {
  seat.stream->remove(now, seat.rider);
  review_soon(now, *seat.stream);
  const auto of_title = client.seats.find(seat.stream->course().title);
  of_title->second.erase(std::ranges::find(of_title->second, seat));
  if (of_title->second.empty()) client.seats.erase(of_title);
  retire_feed(client, seat.rider);
}

// A feed's flow goes with its last ride. The receiver's own stays, for what it asks.
void Sender::retire_feed(Client& client, sharing::RiderId rider) {
  const auto feed = client.feeds.find(rider);
  if (feed == client.feeds.end() || !feed->second.rides.empty()) return;
  lanes_.post(feed->second.lane, order::RetireFeed{rider});
  client.feeds.erase(feed);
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
    if (stream.has_group()) ++census.shared;
    if (stream.course().purpose == wire::Purpose::kInteraction) ++census.interaction;
  }
  return census;
}

}  // namespace kvod::transport
