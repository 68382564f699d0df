#include "base/io/gatherer.h"

#include <algorithm>

namespace kvod::io {
namespace {

// In packets. Chance seldom loses so many in a row, and a repair is seldom so long.
constexpr std::size_t kLongRun = 16;
// Fewer are cheaper to copy than to make a block for.
constexpr std::size_t kWorthABlock = 4;
// A lane's share of 8,000 streams, with a block of each under way.
constexpr std::size_t kMostBytes = std::size_t{96} << 20;

ByteView first_of(ByteView train, std::size_t stride) {
  return train.first(std::min(stride, train.size()));
}

}  // namespace

std::size_t Gatherer::Load::end() const {
  return haul.runs.empty() ? 0 : haul.runs.back().first + haul.runs.back().count;
}

// What begins late is a repair, or the rest of a block that was passed on too soon. Either is
// awaited.
Time Gatherer::Load::quiet_at() const {
  if (haul.runs.empty() || haul.runs.front().first >= kLongRun) return heard;
  const bool between_trains =
      haul.runs.back().count >= kLongRun && end() + kWorthABlock <= haul.block->count();
  return heard + (between_trains ? kBetweenTrains : kQuiet);
}

bool Gatherer::Load::goes_on_with(const std::optional<wire::PacketHeader>& header) const {
  const wire::Block& block = *haul.block;
  return header && header->block == block.name() && header->shape == block.shape() &&
         header->index >= end() && header->index < block.count();
}

std::span<std::uint8_t> Gatherer::place_for(Address from, ByteView first, std::size_t bytes) {
  const std::optional<wire::PacketHeader> header = wire::read_header(first);
  const Load* load = header ? load_for(from, header, bytes / first.size()) : nullptr;
  if (load == nullptr) return {};
  const auto room = load->haul.block->datagrams().subspan(header->index * first.size());
  return bytes <= room.size() ? room.first(bytes) : std::span<std::uint8_t>();
}

void Gatherer::add(Time now, Address from, ByteView train, std::size_t stride,
                   std::optional<Time> arrived) {
  train = add_in_place(now, from, train, stride);
  // What is left may lie in the places of other packets.
  const Bytes copy(train.begin(), train.end());
  for (train = copy; !train.empty(); train = train.subspan(first_of(train, stride).size())) {
    const ByteView datagram = first_of(train, stride);
    const std::optional<wire::PacketHeader> header = wire::read_header(datagram);
    if (Load* load = load_for(from, header, train.size() / stride)) {
      std::copy_n(datagram.data(), datagram.size(),
                  &load->haul.block->datagrams()[header->index * datagram.size()]);
      note(now, *load, {header->index, 1});
    } else {
      // Film with a time of its own would overtake the blocks that came before it.
      finished_.push_back({.from = from,
                           .datagram = {datagram.begin(), datagram.end()},
                           .arrived = header ? std::nullopt : arrived});
    }
  }
}

// Takes the datagrams that lie where they belong, and returns the rest of the train.
ByteView Gatherer::add_in_place(Time now, Address from, ByteView train, std::size_t stride) {
  const auto packets = wire::Packets::read(train, stride, wire::all_of(wire::kMaxBatch));
  Load* load = packets ? find({from, packets->first.block}) : nullptr;
  if (load == nullptr || !load->goes_on_with(packets->first)) return train;
  const std::size_t first = packets->first.index;
  if (load->haul.block->datagram(first).data() != train.data()) return train;
  const std::size_t count = packets->count();
  note(now, *load, {first, count});
  return train.subspan(count * packets->first.shape.datagram());
}

void Gatherer::note(Time now, Load& load, Haul::Run run) {
  if (load.haul.runs.empty() || run.first != load.end()) load.haul.runs.push_back({run.first, 0});
  load.haul.runs.back().count += run.count;
  load.heard = now;
  if (load.end() == load.haul.block->count()) return finish(load.key());
  deadline_ = std::min(deadline_, load.quiet_at());
}

void Gatherer::finish_quiet(Time now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  std::vector<Key> quiet;
  for (const auto& [key, load] : loads_) {
    if (load.quiet_at() <= now) {
      quiet.push_back(key);
    } else {
      deadline_ = std::min(deadline_, load.quiet_at());
    }
  }
  for (const Key& key : quiet) finish(key);
}

Gatherer::Load* Gatherer::find(const Key& key) {
  const auto found = loads_.find(key);
  return found == loads_.end() ? nullptr : &found->second;
}

// The load that a datagram carries on or begins, if any. It is the first of so many `packets`.
Gatherer::Load* Gatherer::load_for(Address from, const std::optional<wire::PacketHeader>& header,
                                   std::size_t packets) {
  if (!header) return nullptr;
  const auto [name, shape, index] = *header;
  if (Load* load = find({from, name}); load != nullptr && load->goes_on_with(header)) return load;
  finish({from, name});
  const bool worth_it = index < kLongRun || packets >= kWorthABlock;
  if (!worth_it || index >= shape.packets() || !sources_.contains(from)) return nullptr;

  // A stream's blocks leave in order, so one that is overtaken has lost its end.
  finish({from, {name.title, name.track, name.index - 1}});
  while (bytes_ > kMostBytes) {
    finish(
        std::ranges::min_element(loads_, {}, [](auto& each) { return each.second.heard; })->first);
  }
  Load& load = loads_[{from, name}];
  load.haul = {from, std::make_shared<wire::Block>(wire::Block::Blank(), name, shape)};
  bytes_ += load.haul.memory();
  return &load;
}

void Gatherer::finish(Key key) {
  auto load = loads_.extract(key);
  if (!load) return;
  bytes_ -= load.mapped().haul.memory();
  finished_.push_back(std::move(load.mapped().haul));
  if (loads_.empty()) deadline_ = kNever;
}

}  // namespace kvod::io
