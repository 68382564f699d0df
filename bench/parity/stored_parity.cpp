// What a private stream would gain if each block brought a fixed amount of parity: the asks that it
// saves, and what it costs to send, to make and to use. See journal/parity-with-every-block.md.

#include <fmt/core.h>

#include <chrono>
#include <vector>

#include "base/core/error.h"
#include "lab/line/line.h"
#include "protocol/transport/parity.h"
#include "protocol/transport/partial_block.h"

namespace {

using namespace kvod;

constexpr wire::Shape kShape{360'016};  // 0.48 s at 6 Mbit/s
constexpr int kBlocks = 2000;           // so many that none stays in the cache

template <typename Work>
auto timed(Duration& total, Work work) {
  const Time start = std::chrono::steady_clock::now();
  auto result = work();
  total += std::chrono::steady_clock::now() - start;
  return result;
}

void race(const std::vector<wire::BlockRef>& film, double loss, double burst, std::size_t spare) {
  line::Strikes line(loss, burst, Random(1));
  double sent = 0;
  int asks = 0;
  Duration making{};
  Duration mending{};
  for (const wire::BlockRef& block : film) {
    const auto parity = timed(making, [&] { return transport::make_parity(*block, 0, spare); });
    transport::PartialBlock copy(
        std::make_shared<wire::Block>(wire::Block::Blank(), block->name(), kShape));
    const auto send = [&](const wire::Block& run, std::size_t slot) {
      ++sent;
      if (line.next(1) == 0) copy.add(wire::Packets::read(run.datagram(slot)).value());
    };
    for (std::size_t slot = 0; slot < block->count(); ++slot) send(*block, slot);
    for (std::size_t slot = 0; slot < spare; ++slot) send(*parity, slot);
    for (; copy.lacking() > 0; ++asks) {
      for (const wire::PacketIndex slot : copy.needed(0)) send(*block, slot);
    }
    const wire::BlockRef whole = timed(mending, [&] { return std::move(copy).finish(); });
    ensure(std::ranges::equal(whole->datagrams(), block->datagrams()), "the block is whole");
  }
  fmt::print("| {}% in runs of {} | {} | {:.2f} | {:.1f}% | {:.0f} | {:.0f} |\n", 100 * loss, burst,
             spare, 1.0 * asks / kBlocks, 100 * (sent / kBlocks / kShape.packets() - 1),
             1e6 * to_seconds(making) / kBlocks, 1e6 * to_seconds(mending) / kBlocks);
}

}  // namespace

int main() try {
  std::vector<wire::BlockRef> film;
  Random random(2);
  for (BlockIndex index = 0; index < kBlocks; ++index) {
    const auto block = std::make_shared<wire::Block>(wire::BlockName{.index = index}, kShape);
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      std::ranges::fill(block->payload(slot), random.next());
    }
    film.push_back(block);
  }
  fmt::print("| Loss | Parity | Asks a block | More sent | To make, us | To mend, us |\n");
  for (const auto& [loss, burst] : {std::pair{0.0001, 1}, {0.001, 1}, {0.01, 1}, {0.01, 8}}) {
    for (const std::size_t spare : {0, 6}) race(film, loss, burst, spare);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
