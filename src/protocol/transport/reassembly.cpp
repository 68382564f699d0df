#include "protocol/transport/reassembly.h"

#include <algorithm>

#include "base/core/backoff.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// A block's packets come in order, in trains with pauses between them, and then its parity. Once
// the last has come, a short silence means that the rest were lost.
constexpr Duration kQuiet = 5ms;
constexpr Duration kUnhurried = 60ms;
// Chance seldom loses so many in a row. More likely the rest is waiting its turn at the sender, and
// then a whole crowd would ask for what is about to come.
constexpr std::size_t kLongRun = 10;
constexpr Duration kHeldUp = 250ms;
constexpr Duration kLongestPause = 400ms;
constexpr Duration kParityRemembered = 1s;
constexpr Duration kMaxSpread = 50ms;
// A group that is joined or left in the middle of a block leaves a part that nobody will complete.
constexpr Duration kFragmentRetry = 1s;
constexpr Duration kBatch = 2ms;  // the least time between two rounds of asking

// After this many asks that brought nothing the path is in trouble, and more would add to it.
constexpr int kPromptAsks = 3;
constexpr Duration kSlowestRetry = 250ms;
// A sender that was held up answers twice too, and must not slow the next repairs by much.
constexpr int kMostOverGuess = 4;

constexpr std::size_t kMaxListed = 256;    // so that a hole fits a datagram
constexpr std::size_t kAlwaysListed = 32;  // fewer are never worth the whole block

std::size_t memory_of(wire::Shape shape) { return shape.packets() * shape.datagram(); }

std::shared_ptr<wire::Block> storage_for(const wire::Packets& packets,
                                         const ReassemblyLimits& limits) {
  const auto& [name, shape, index] = packets.first;
  if (!limits.keeps_payloads) return std::make_shared<wire::Block>(name, shape, 0, 0);
  return packets.home ? packets.home
                      : std::make_shared<wire::Block>(wire::Block::Blank(), name, shape);
}

}  // namespace

struct Reassembler::Entry {
  PartialBlock block;
  Address source;
  Time heard;
  std::list<wire::BlockName>::iterator place;
  Time asked_at{};
  Time unanswered_since{};
  int asks = 0;
  int unanswered = 0;
  std::size_t reached = 0;  // one past the highest packet that has come
};

Reassembler::Reassembler(ReassemblyLimits limits, Owner& owner)
    : limits_(limits), owner_(owner), round_trip_(limits.round_trip) {}

Reassembler::~Reassembler() = default;

void Reassembler::receive(Time now, Address from, ByteView datagram) {
  if (const auto packets = wire::Packets::read(datagram)) return receive(now, from, *packets);
  ++counters_.packets;
  ++counters_.malformed;
}

void Reassembler::receive(Time now, Address from, const wire::Packets& packets) {
  const wire::Shape shape = packets.first.shape;
  counters_.packets += packets.count();
  if (packets.end() > shape.packets() + max_parity(shape)) {
    counters_.malformed += packets.count();
    return;
  }
  if (packets.end() > shape.packets()) parity_at_ = now;
  Entry* entry = entry_for(now, packets);
  if (entry != nullptr && entry->block.shape() != shape) {
    counters_.malformed += packets.count();
    return;
  }
  const wire::Mask added = entry != nullptr ? entry->block.add(packets) : 0;
  counters_.unwanted += packets.count() - std::popcount(added);
  if (added != 0) return took(now, from, *entry, packets.first.index + std::bit_width(added));
  if (packets.first.index < shape.packets()) note_duplicate(packets.first.block);
}

// A second answer shows that no ask was lost, so the whole wait was the path's. Until the round
// trip allows for that, every repair is sent twice.
void Reassembler::note_duplicate(const wire::BlockName& name) {
  if (!late_answer_ || late_answer_->block != name) return;
  const Duration most = kMostOverGuess * limits_.round_trip;
  round_trip_ = std::max(round_trip_, std::min(late_answer_->waited, most));
  late_answer_.reset();
}

void Reassembler::took(Time now, Address from, Entry& entry, std::size_t reached) {
  entry.source = from;
  if (now != entry.heard || entry.unanswered > 0) learn(now, entry, reached > entry.reached);
  entry.reached = std::max(entry.reached, reached);
  if (entry.block.lacking() > 0) [[likely]] {
    if (reached + kLongRun >= entry.block.shape().packets()) {
      deadline_ = std::min(deadline_, now + kQuiet + spread_ * 3 / 2);
    }
    return;
  }

  ++counters_.blocks;
  counters_.mended += entry.block.lost();
  spread_ -= spread_ / 16;
  pause_ -= pause_ / 16;
  owner_.assembled(now, std::move(remove(entry.block.name())->block).finish());
}

// Null for a block that is not wanted.
Reassembler::Entry* Reassembler::entry_for(Time now, const wire::Packets& packets) {
  const wire::PacketHeader& header = packets.first;
  if (latest_ != nullptr && latest_->block.name() == header.block) [[likely]] {
    return latest_;
  }
  if (const auto found = partials_.find(header.block); found != partials_.end()) {
    return latest_ = found->second.get();
  }
  if (!owner_.wants(now, header.block)) return nullptr;
  make_room(memory_of(header.shape));
  bytes_ += memory_of(header.shape);
  PartialBlock block(storage_for(packets, limits_));
  auto& entry = partials_[header.block];
  entry = std::make_unique<Entry>(
      Entry{std::move(block), {}, now, by_idleness_.insert(by_idleness_.end(), header.block)});
  deadline_ = std::min(deadline_, ask_time(now, *entry));
  return latest_ = entry.get();
}

void Reassembler::make_room(std::size_t bytes) {
  while (!partials_.empty() && bytes_ + bytes > limits_.bytes) abandon(by_idleness_.front());
}

void Reassembler::abandon(wire::BlockName name) {
  ++counters_.abandoned;
  remove(name);
  owner_.abandoned(name);
}

// Measures the round trip, the jitter and the sender's pace from a packet that was of use.
void Reassembler::learn(Time now, Entry& entry, bool in_order) {
  const Duration waited = now - entry.unanswered_since;
  const bool straggler = entry.unanswered > 0 ? waited < limits_.round_trip / 4 : entry.asks == 0;
  if (straggler && in_order) {
    pause_ = std::clamp(now - entry.heard, pause_, kLongestPause);
  } else if (straggler) {
    spread_ = std::clamp(now - entry.heard, spread_, kMaxSpread);
  } else if (entry.unanswered > 0) {
    if (entry.unanswered > 1) late_answer_ = {entry.block.name(), waited};
    // A long wait may be a lost ask rather than a long path, so it counts for less.
    round_trip_ +=
        (std::min(waited, kSlowestRetry) - round_trip_) / (waited < round_trip_ ? 2 : 16);
  }
  entry.heard = now;
  by_idleness_.splice(by_idleness_.end(), by_idleness_, entry.place);
  if (std::exchange(entry.unanswered, 0) > 0) deadline_ = std::min(deadline_, ask_time(now, entry));
}

// How long a silence must last, beyond the jitter, before the first ask.
Duration Reassembler::patience(const Entry& entry, bool urgent) const {
  const std::size_t packets = entry.block.shape().packets();
  const bool more_to_come = entry.reached < packets || entry.heard < parity_at_ + kParityRemembered;
  if (!more_to_come) return urgent ? Duration{} : kUnhurried;
  const Duration pause = pause_ * 3 / 2;
  return urgent && entry.reached + kLongRun >= packets ? std::min(pause, kUnhurried)
                                                       : std::max(pause, kHeldUp);
}

Time Reassembler::ask_time(Time now, const Entry& entry) const {
  const Duration quiet = kQuiet + spread_ * 3 / 2;
  const bool urgent = owner_.urgent(now, entry.block.name());
  if (entry.asks == 0) {
    const bool has_ended = entry.reached >= entry.block.shape().packets();
    return entry.heard + quiet +
           std::max(patience(entry, urgent), has_ended ? Duration{} : limits_.line_pause);
  }
  if (!urgent && entry.unanswered > 1 && entry.block.lacking() > kLongRun) {
    return entry.asked_at + kFragmentRetry;
  }
  const Duration retry =
      Backoff{round_trip_ + quiet, kSlowestRetry}.ceiling(entry.unanswered - kPromptAsks + 1);
  return std::max(entry.asked_at + std::max(retry, limits_.line_pause),
                  entry.heard + std::max(quiet, limits_.line_pause));
}

std::vector<Hole> Reassembler::take_holes(Time now) {
  std::vector<Hole> holes;
  if (now < deadline_) return holes;
  Time next = kNever;
  std::vector<wire::BlockName> due;
  for (const auto& [name, entry] : partials_) {
    if (const Time at = ask_time(now, *entry); at > now) {
      next = std::min(next, at);
    } else {
      due.push_back(name);
    }
  }
  std::ranges::sort(due);  // the map's own order differs from run to run

  for (const wire::BlockName& name : due) {
    Entry& entry = *partials_.at(name);
    if (now - entry.heard >= limits_.give_up || !owner_.wants(now, name)) {
      abandon(name);
      continue;
    }
    PacketList packets = entry.block.needed(entry.asks);
    counters_.asked += packets.size();
    const bool may_yet_come = packets.front() >= entry.reached && now < entry.heard + kHeldUp;
    if (packets.size() > std::max(kAlwaysListed, entry.block.shape().packets() * 7 / 8)) {
      packets.clear();
    }
    packets.resize(std::min(packets.size(), kMaxListed));
    holes.push_back({name, entry.source, entry.asks++, std::move(packets), may_yet_come});
    entry.asked_at = now;
    if (entry.unanswered++ == 0) entry.unanswered_since = now;
    next = std::min(next, ask_time(now, entry));
  }
  deadline_ = std::max(next, now + kBatch);
  return holes;
}

void Reassembler::forget(const wire::BlockName& name) {
  if (partials_.contains(name)) remove(name);
}

std::unique_ptr<Reassembler::Entry> Reassembler::remove(wire::BlockName name) {
  std::unique_ptr<Entry> entry = std::move(partials_.extract(name).mapped());
  bytes_ -= memory_of(entry->block.shape());
  by_idleness_.erase(entry->place);
  if (latest_ == entry.get()) latest_ = nullptr;
  if (partials_.empty()) deadline_ = kNever;
  return entry;
}

}  // namespace kvod::transport
