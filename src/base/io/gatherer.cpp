#include "base/io/gatherer.h"

#include <algorithm>

namespace kvod::io {
namespace {

// What begins later is a repair, or the rest of a burst that was handed over too soon.
constexpr std::size_t kLatestStart = 16;

ByteView first_of(ByteView train, std::size_t stride) {
  return train.first(std::min(stride, train.size()));
}

}  // namespace

std::size_t Gatherer::Burst::end() const {
  return haul.runs.empty() ? 0 : haul.runs.back().first + haul.runs.back().count;
}

bool Gatherer::Burst::goes_on_with(const std::optional<wire::PacketHeader>& header) const {
  const wire::Block& block = *haul.block;
  return header && header->block == block.name() && header->shape == block.shape() &&
         header->index >= end() && header->index < block.count();
}

void Gatherer::Burst::note(Time now, std::size_t slot) {
  if (haul.runs.empty() || slot != end()) haul.runs.push_back({slot, 0});
  ++haul.runs.back().count;
  heard = now;
}

std::span<std::uint8_t> Gatherer::place_for(Address from, ByteView first, std::size_t bytes) {
  const std::optional<wire::PacketHeader> header = wire::read_header(first);
  const Burst* burst = burst_for(from, header);
  if (burst == nullptr) return {};
  const auto room = burst->haul.block->datagrams().subspan(header->index * first.size());
  return bytes <= room.size() ? room.first(bytes) : std::span<std::uint8_t>();
}

void Gatherer::add(Time now, Address from, ByteView train, std::size_t stride) {
  if (Burst* burst = burst_of(from)) {
    for (; !train.empty(); train = train.subspan(stride)) {
      const auto header = wire::read_header(first_of(train, stride));
      if (!burst->goes_on_with(header)) break;
      if (burst->haul.block->datagram(header->index).data() != train.data()) break;
      burst->note(now, header->index);
    }
  }

  // What is left may lie in the places of other packets.
  const Bytes copy(train.begin(), train.end());
  for (train = copy; !train.empty(); train = train.subspan(first_of(train, stride).size())) {
    const ByteView datagram = first_of(train, stride);
    const std::optional<wire::PacketHeader> header = wire::read_header(datagram);
    if (Burst* burst = burst_for(from, header)) {
      std::copy_n(datagram.data(), datagram.size(),
                  &burst->haul.block->datagrams()[header->index * datagram.size()]);
      burst->note(now, header->index);
    } else {
      finished_.push_back({.from = from, .datagram = {datagram.begin(), datagram.end()}});
    }
  }
  if (Burst* burst = burst_of(from); burst && burst->end() == burst->haul.block->count()) {
    finish(*burst);
  }
}

void Gatherer::finish_quiet(Time now) {
  for (std::size_t i = bursts_.size(); i-- > 0;) {
    if (bursts_[i].heard + kQuiet <= now) finish(bursts_[i]);
  }
}

Gatherer::Burst* Gatherer::burst_of(Address from) {
  const auto found = std::ranges::find(bursts_, from, [](Burst& each) { return each.haul.from; });
  return found == bursts_.end() ? nullptr : &*found;
}

// The burst that a datagram carries on or begins, if any. Any other of that sender is over.
Gatherer::Burst* Gatherer::burst_for(Address from,
                                     const std::optional<wire::PacketHeader>& header) {
  if (Burst* burst = burst_of(from)) {
    if (burst->goes_on_with(header)) return burst;
    finish(*burst);
  }
  if (!header || header->index >= std::min(kLatestStart, header->shape.packets()) ||
      !sources_.contains(from)) {
    return nullptr;
  }
  auto block = std::make_shared<wire::Block>(wire::Block::Blank(), header->block, header->shape);
  return &bursts_.emplace_back(Haul{from, std::move(block)});
}

void Gatherer::finish(Burst& burst) {
  finished_.push_back(std::move(burst.haul));
  bursts_.erase(bursts_.begin() + (&burst - bursts_.data()));
}

}  // namespace kvod::io
