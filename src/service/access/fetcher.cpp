#include "service/access/fetcher.h"

#include "base/core/backoff.h"
#include "film/media/seal.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRetry{80ms, 640ms};
constexpr Duration kLifetime = 500ms;  // unless somebody asks for the block again
constexpr Duration kPaddingComesWithin = 2s;
// An ask that is repeated sooner only puts a second copy into the queue.
constexpr Duration kPacketsComeThroughChoke = 100ms;
constexpr Duration kBlockComesThroughChoke = 300ms;
constexpr std::size_t kMaxMissing = 16'384;

// A node that falls behind loses packets, and asking for them all would bury it. So over a second
// it asks for no more than a share of the film that it has managed to take in, and a floor.
constexpr double kAskShare = 0.25;
constexpr double kAskShareWhenLate = 0.05;
constexpr Seconds kAskFloor = 40;
// One packet may save a whole block, so asks for blocks leave some of that allowance to them.
constexpr double kBlocksPart = 0.9;
constexpr std::size_t kFewPackets = 8;
// At a low bit rate as many are most of a block, which a full server is more likely still sending.
constexpr Seconds kFewPacketsOfFilm = 0.125;
// Full servers send every block slowly, and asks for the rest of those must not use it all up.
constexpr double kDoubtfulPart = 0.5;
constexpr Duration kAskLater = 60ms;

// A datagram costs far more than an ask in it, at both ends. So beyond this rate holes wait to
// share one, for a millisecond for each server that has some.
constexpr double kAskDatagramsPerSecond = 1000;
constexpr double kAskDatagramsAtOnce = 200;

// How often one server is asked before the next holder is.
constexpr int kAsksForBlock = 2;
constexpr int kAsksForPackets = 4;

// Full servers send a block no faster than it plays, so every feed may have one under way. With
// less room than that, each would be given up for the next, and none would ever be whole.
transport::ReassemblyLimits limits_for(const transport::Hop& plant) {
  constexpr std::size_t kLeast = std::size_t{192} << 20;
  constexpr Seconds kUsualBlock = 0.5;
  const auto one_each = static_cast<std::size_t>(plant.bytes_at(plant.streams) * kUsualBlock);
  return {.bytes = std::max(kLeast, one_each), .round_trip = 4ms, .give_up = 2s};
}

ByteCount block_size(const Title& title) {
  return bytes_in(title.timeline.block_length(), title.rate);
}

wire::link::Ask ask_for(const wire::BlockName& name, const transport::PacketList& packets,
                        bool second_source) {
  wire::link::Ask ask;
  ask.set_second_source(second_source);
  ask.set_title(raw(name.title));
  ask.set_scan(name.track == wire::Track::kScan);
  ask.set_block(name.index);
  ask.mutable_packets()->Add(packets.begin(), packets.end());
  return ask;
}

}  // namespace

Fetcher::Fetcher(const Directory& directory, const transport::Hop& plant, SynchBuffer& buffer,
                 transport::Links& links, ServerHealth& health, transport::Counters& counters,
                 Arrived arrived, IsWanted is_wanted)
    : directory_(directory),
      stream_bytes_(plant.stream_bytes()),
      buffer_(buffer),
      links_(links),
      health_(health),
      counters_(counters),
      arrived_(std::move(arrived)),
      is_wanted_(std::move(is_wanted)),
      reassembler_(limits_for(plant), *this),
      datagrams_(kAskDatagramsPerSecond, kAskDatagramsAtOnce) {}

void Fetcher::receive(Time now, Address from, ByteView datagram) {
  if (const auto packets = wire::Packets::read(datagram)) return receive(now, from, *packets);
  if (trusts(from, 1)) reassembler_.receive(now, from, datagram);
}

void Fetcher::receive(Time now, Address from, const wire::Packets& packets) {
  if (!trusts(from, packets.count())) return;
  const wire::Shape shape = packets.first.shape;
  const double part = static_cast<double>(packets.count()) / static_cast<double>(shape.packets());
  use_.arrived += from_stream_seconds(part * shape.bytes / stream_bytes_);
  use_.packets += packets.count();
  if (now < padding_ends_at_ && padding_.contains(packets.first.block)) return;
  if (last_record_->take_sample(packets.first.block, packets.first.shape, packets.count())) return;
  reassembler_.receive(now, from, packets);
}

bool Fetcher::trusts(Address from, std::size_t packets) {
  if (from != last_server_) {
    const auto server = servers_.find(from);
    if (server == servers_.end()) {
      counters_["media_from_stranger"] += packets;
      return false;
    }
    last_server_ = from;
    last_record_ = &health_.of(server->second);
  }
  last_record_->arrived(packets);
  return true;
}

// A picture's size is not known here, so until it is whole it counts as a block.
bool Fetcher::wants(Time now, const wire::BlockName& name) {
  // Somebody has ordered it again, so an old copy must not now make room as if it were unused.
  if (buffer_.use(now, name)) return false;
  const Title* title = directory_.find(name.title);
  return title != nullptr && buffer_.begin(now, name, block_size(*title));
}

void Fetcher::assembled(Time now, wire::BlockRef block) {
  const wire::BlockName name = block->name();
  missing_.erase(name);
  const Title* title = directory_.find(name.title);
  if (title == nullptr) return buffer_.abandon(name);
  if (Bytes plaintext; last_record_->take_check() && !media::unseal(*title, *block, plaintext)) {
    return replace_damaged(now, *block);
  }
  const ByteCount film = name.track == wire::Track::kPlay
                             ? block_size(*title)
                             : from_stream_seconds(block->shape().bytes / stream_bytes_);
  taken_in_.add(now, to_stream_seconds(film));
  if (buffer_.put(now, std::move(block), film)) arrived_(now, name);
}

// The sender of its last packet is blamed, since few blocks are made of two servers' packets.
void Fetcher::replace_damaged(Time now, const wire::Block& block) {
  const wire::BlockName& name = block.name();
  ++counters_["blocks_damaged"];
  last_record_->damaged(now, name, block.shape().packets());
  buffer_.abandon(name);
  fetch(now, name, choose(name.title, servers_.at(*last_server_), 1));
}

bool Fetcher::pursue(Time now, const wire::BlockName& name) {
  const auto found = missing_.find(name);
  if (found == missing_.end()) return buffer_.holds(name) || reassembler_.has_part_of(name);
  found->second.expires = now + kLifetime;
  return true;
}

bool Fetcher::fetch(Time now, const wire::BlockName& name, std::optional<ServerId> first) {
  if (pursue(now, name)) return false;
  padding_.erase(name);
  if (missing_.size() == kMaxMissing) {
    ++counters_["fetch_table_full"];
    return false;
  }
  ++counters_[name.track == wire::Track::kScan ? "pictures_fetched" : "blocks_fetched"];
  agenda_.put(missing_[name] = {{}, name, first, 0, now + kLifetime}, now);
  return true;
}

void Fetcher::pad(Time now, ByteCount film, std::span<const TitleId> titles, Date date) {
  padding_.clear();
  padding_ends_at_ = now + kPaddingComesWithin;
  std::map<ServerId, std::vector<wire::link::Ask>> asks;
  while (film > ByteCount{} && !titles.empty()) {
    const Title* title = directory_.find(titles[random_.below(titles.size())]);
    if (title == nullptr) break;
    film -= block_size(*title);
    const Timeline& timeline = title->timeline;
    const BlockIndex blocks =
        timeline.block_from(std::min(timeline.length(), timeline.live_edge(date)));
    const wire::BlockName name{title->id, wire::Track::kPlay,
                               static_cast<BlockIndex>(random_.below(std::max(1, blocks)))};
    const auto server = choose(title->id, std::nullopt, name.index);
    if (!server || missing_.contains(name) || reassembler_.has_part_of(name)) continue;
    padding_.insert(name);
    asks[*server].push_back(ask_for(name, {}, false));
  }
  ++counters_["intake_trials"];
  for (const auto& [server, list] : asks) links_.ask(now, raw(server), list);
}

void Fetcher::advance(Time now) {
  std::map<ServerId, std::vector<wire::link::Ask>> asks;
  std::vector<transport::Hole> holes;
  if (now >= datagrams_.open_at()) holes = reassembler_.take_holes(now);
  for (const transport::Hole& hole : holes) {
    if (hole.asked == 0 && !hole.may_yet_come && !hole.packets.empty()) {
      health_.of(servers_.at(hole.source)).lost(hole.block.title, hole.packets.size());
      use_.lost += hole.packets.size();
    }
    if (!may_ask(now, hole.block, hole.packets.size(), hole.may_yet_come)) continue;
    const ServerId source = servers_.at(hole.source);
    const auto server = choose(hole.block.title, source, hole.asked / kAsksForPackets);
    if (server) asks[*server].push_back(ask_for(hole.block, hole.packets, server != source));
  }
  if (!asks.empty()) datagrams_.spend(now, static_cast<double>(asks.size()));
  while (Missing* missing = agenda_.take(now)) {
    const wire::BlockName name = missing->name;
    if (now >= missing->expires || reassembler_.has_part_of(name)) {
      missing_.erase(name);
      continue;
    }
    const bool reserved = name.track == wire::Track::kScan && missing->asked == 0;
    if (!reserved && !may_ask(now, name, 0)) {
      agenda_.put(*missing, now + kAskLater);
      continue;
    }
    if (missing->first && missing->asked == kAsksForBlock) note_withheld(*missing->first, name);
    const Duration wait = kRetry.ceiling(missing->asked);
    const auto server = choose(name.title, missing->first, missing->asked++ / kAsksForBlock);
    const bool second_source = missing->first && server != missing->first;
    if (server) asks[*server].push_back(ask_for(name, {}, second_source));
    agenda_.put(*missing, now + wait);
  }
  for (const auto& [server, list] : asks) links_.ask(now, raw(server), list);
}

void Fetcher::note_withheld(ServerId server, const wire::BlockName& name) {
  const Title* title = directory_.find(name.title);
  if (title == nullptr || name.track != wire::Track::kPlay) return;
  health_.of(server).withheld(
      name.title, to_stream_seconds(block_size(*title)) * stream_bytes_ / wire::kMaxPayload);
}

// With no `packets`, for the whole block.
bool Fetcher::may_ask(Time now, const wire::BlockName& name, std::size_t packets, bool doubtful) {
  const Seconds allowance =
      kAskFloor + (late_ ? kAskShareWhenLate : kAskShare) * taken_in_.sum(now);
  const auto in_a_few =
      static_cast<std::size_t>(kFewPacketsOfFilm * stream_bytes_ / wire::kMaxPayload);
  const std::size_t few = std::clamp<std::size_t>(in_a_few, 1, kFewPackets);
  const double part_for_it = doubtful                        ? kDoubtfulPart
                             : packets == 0 || packets > few ? kBlocksPart
                                                             : 1;
  if (asked_for_.sum(now) >= part_for_it * allowance) {
    ++counters_["asks_held_back"];
    return false;
  }
  const Title* title = directory_.find(name.title);
  if (title == nullptr) return false;
  const Seconds part = static_cast<double>(packets * wire::kMaxPayload) / stream_bytes_;
  const Seconds film = packets == 0 ? to_stream_seconds(block_size(*title)) : part;
  if (ask_credit_ && name.track == wire::Track::kPlay) {
    if (doubtful || *ask_credit_ <= 0 || answers_due_.contains(name) || !is_wanted_(now, name)) {
      return false;
    }
    answers_due_[name] = now + (packets == 0 ? kBlockComesThroughChoke : kPacketsComeThroughChoke);
    *ask_credit_ -= film;
  }
  asked_for_.add(now, film);
  return true;
}

void Fetcher::limit_asks(Time now, Rate most) {
  constexpr Seconds kSavedFor = 0.25;
  const Seconds elapsed = to_seconds(now - std::exchange(credited_at_, now));
  absl::erase_if(answers_due_, [now](const auto& entry) { return now >= entry.second; });
  if (most == Rate::unlimited()) return ask_credit_.reset();
  const double streams = to_streams(most);
  ask_credit_ = std::min(ask_credit_.value_or(0) + elapsed * streams, kSavedFor * streams);
}

std::optional<ServerId> Fetcher::choose(TitleId title, std::optional<ServerId> first,
                                        int turn) const {
  if (turn == 0 && first && links_.is_up(raw(*first))) return first;
  std::vector<ServerId> live = directory_.holders(title);
  std::erase_if(live, [&](ServerId server) { return !links_.is_up(raw(server)); });
  if (live.empty()) return std::nullopt;
  const auto start = std::ranges::find(live, first) - live.begin();
  return live[(start + turn) % live.size()];
}

}  // namespace kvod::access
