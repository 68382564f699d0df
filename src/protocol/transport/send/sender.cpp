#include "protocol/transport/send/sender.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTidyEvery = 1s;
// Policy may lengthen a ride that has just ended, as it does not know how far sending has got.
constexpr Duration kLinger = 5s;
constexpr Duration kInFlight = 40ms;  // an ask this soon after a block may have crossed it
constexpr int kStartingBlocks = 2;    // the most that a box needs before it shows a frame

// Starts or stops an idle clock, and says whether it has run out.
bool lingered(Time now, bool idle, Time& since) {
  since = idle ? std::min(since, now) : kNever;
  return idle && now - since >= kLinger;
}

}  // namespace

Sender::Sender(const Hop& hop, const Directory& directory, wire::Network& network,
               BlockSource& source, Listener& listener, Counters& counters)
    : hop_(hop),
      directory_(directory),
      source_(source),
      listener_(listener),
      counters_(counters),
      outlet_(hop, network),
      repairs_(hop, outlet_, source, counters) {}

Receiver& Sender::add_receiver(ReceiverId id, Address address, Receiver::Version version) {
  return clients_.try_emplace(id, hop_, id, address, version).first->second.receiver;
}

void Sender::remove_receiver(Time now, ReceiverId id) {
  const std::vector<Ride*>& rides = clients_.at(id).rides;
  while (!rides.empty()) end(now, *rides.back());
  repairs_.forget(id);
  clients_.erase(id);
}

void Sender::pace(Seconds now, StreamId id, TitleId title, Seconds phase, bool interaction) {
  const Time at = to_time(now);
  if (!streams_.contains(id)) {
    const Title* known = directory_.find(title);
    if (known == nullptr) return;
    Stream& opened = streams_[id];
    opened.id = id;
    opened.title = title;
    opened.timeline = known->timeline;
    by_title_[title].push_back(&opened);
  }
  Stream& stream = streams_.at(id);
  const BlockIndex was_due = stream.due_until(at);
  const Seconds was_at = std::exchange(stream.phase, phase);
  if (const BlockIndex due = stream.due_until(at); due < was_due) {
    stream.phase = was_at;
    release(at, stream, was_due);  // policy counts on those
    stream.phase = phase;
    stream.head = due;
  }
  stream.interaction = interaction;
  stream.idle_since = kNever;
  ticks_.put_no_later(stream, at);
}

void Sender::ride(Seconds now, StreamId id, sharing::RiderId rider, sharing::Span span) {
  const auto found = streams_.find(id);
  const auto client = clients_.find(hop_.receiver_of(rider));
  // A stream that has reached the end of its film is gone before policy lets go of it.
  if (found == streams_.end() || client == clients_.end()) return;
  const Time at = to_time(now);
  Stream& stream = found->second;
  std::vector<Ride*>& rides = client->second.rides;
  auto same = std::ranges::find_if(
      rides, [&](const Ride* ride) { return ride->stream == &stream && ride->rider == rider; });
  const BlockRange blocks{stream.timeline.block_from(span.from),
                          stream.timeline.block_from(span.until)};
  if (same == rides.end()) {
    Ride& added = stream.rides.emplace_back();
    added.stream = &stream;
    added.rider = rider;
    added.phase = stream.phase;
    added.receiver = &client->second.receiver;
    added.span = {blocks.from, blocks.from};
    added.starting = std::clamp(stream.due_until(at) - blocks.from, 0, kStartingBlocks);
    same = rides.insert(rides.end(), &added);
  }
  Ride& ride = **same;
  const BlockIndex was_next = ride.has_backlog() ? ride.next() : -1;
  ride.change_span(blocks);
  ride.released = std::max(ride.released, std::min(stream.head, stream.due_until(at)));
  if (ride.next() != was_next) begin_backlog(at, ride);
  ticks_.put_no_later(stream, at);
}

void Sender::drop(Seconds now, sharing::RiderId rider) {
  const auto client = clients_.find(hop_.receiver_of(rider));
  if (client == clients_.end()) return;
  const std::vector<Ride*>& rides = client->second.rides;
  for (std::size_t i = rides.size(); i-- > 0;) {
    if (rides[i]->rider == rider) end(to_time(now), *rides[i]);
  }
}

void Sender::show(sharing::RiderId rider, Seconds picture) {
  const auto client = clients_.find(hop_.receiver_of(rider));
  if (client != clients_.end()) client->second.receiver.show(picture);
}

void Sender::end(Time now, Ride& ride) {
  seat(ride, false);
  std::erase(clients_.at(ride.receiver->id()).rides, &ride);
  Stream& stream = *ride.stream;
  stream.rides.remove_if([&](const Ride& other) { return &other == &ride; });
  ticks_.put_no_later(stream, now);
}

bool Sender::repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets) {
  Client& client = clients_.at(id);
  if (now < client.receiver.slicing_until() + kInFlight) return false;
  Time pressing_at = kNever;
  for (Ride* ride : client.rides) {
    Stream& stream = *ride->stream;
    if (stream.name_of(name.index) != name) continue;
    pressing_at = ride->pressing_at(name.index);
    if (packets.empty()) {
      const bool due = name.index < std::max(ride->released, stream.due_until(now));
      const bool just_sent = name.index == ride->sent_last && now < ride->sent_at + kInFlight;
      if ((due && ride->owes(name.index)) || just_sent) return false;
    } else if (ride->multicast.contains(name.index)) {
      stream.parity.asked(id, name.index, packets.size());
    }
  }
  return repairs_.ask(now, client.receiver, name, std::move(packets), pressing_at);
}

void Sender::arrived(Time now, const wire::BlockName& name) {
  repairs_.arrived(now, name);
  for (const StreamId id : waiters_.take(name)) {
    const auto found = streams_.find(id);
    if (found == streams_.end()) continue;
    ticks_.put_no_later(found->second, now);
    for (Ride& ride : found->second.rides) {
      if (ride.starved && ride.next() == name.index) asleep_.put(ride, now);
    }
  }
}

void Sender::advance(Time now) {
  if (now >= tidy_at_) tidy(now);
  outlet_.advance(now);
  repairs_.advance(now);  // first, or play that waits would take all the room that comes free
  while (Stream* stream = ticks_.take(now)) tick(now, *stream);
  while (Ride* ride = asleep_.take(now)) line_up(now, *ride);
  if (now >= backlogs_wait_until_) send_backlogs(now, in_turn_);
  send_backlogs(now, out_of_turn_);
  const bool waiting = std::min(in_turn_.next(), out_of_turn_.next()) != kNever;
  ready_at_ = waiting ? now + Outlet::kRetry : kNever;
}

Time Sender::deadline() const {
  return std::min({ticks_.next(), asleep_.next(), ready_at_, repairs_.deadline(),
                   outlet_.deadline(), streams_.empty() ? kNever : tidy_at_});
}

void Sender::tidy(Time now) {
  tidy_at_ = now + kTidyEvery;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    for (auto next = stream.rides.begin(); next != stream.rides.end();) {
      Ride& ride = *next++;
      if (lingered(now, ride.is_over(), ride.idle_since)) end(now, ride);
    }
    if (!lingered(now, stream.rides.empty(), stream.idle_since)) {
      ++entry;
      continue;
    }
    regroup(now, stream);
    std::erase(by_title_[stream.title], &stream);
    if (by_title_[stream.title].empty()) by_title_.erase(stream.title);
    entry = streams_.erase(entry);
  }
}

std::vector<BlockRange> Sender::awaited(TitleId title) const {
  std::vector<BlockRange> ranges;
  const auto found = by_title_.find(title);
  if (found == by_title_.end()) return ranges;
  for (const Stream* stream : found->second) {
    if (stream->running) ranges.push_back({stream->head, stream->head + 1});
    for (const Ride& ride : stream->rides) {
      if (!ride.has_backlog()) continue;
      ranges.push_back({ride.next(), std::min(ride.released, ride.span.until)});
    }
  }
  return ranges;
}

Sender::Census Sender::census() const {
  Census census;
  for (const auto& [id, stream] : streams_) {
    if (!stream.running) continue;
    ++census.streams;
    if (stream.group) ++census.shared;
    if (stream.interaction) ++census.interaction;
  }
  return census;
}

}  // namespace kvod::transport
