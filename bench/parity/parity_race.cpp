// Races four ways to mend one 6 Mbit/s multicast stream, with the product's own parity, reassembly
// and line model. Requests always arrive, and none is suppressed; repairs are lost like film.
// Prints a table of "overhead, requests a second".

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/core/error.h"
#include "lab/line/line.h"
#include "protocol/transport/lane/parity_level.h"
#include "protocol/transport/parity.h"
#include "protocol/transport/partial_block.h"

namespace kvod::transport {
namespace {

constexpr wire::Shape kShape{360'016};
constexpr Seconds kBlockLength = 0.48;

enum class Way { kResendToEach, kResendToAll, kParityOnRequest, kParityAhead };

struct Loss {
  std::string_view name;
  double burst = 1;
  bool shared = false;  // all listeners lose the same packets of a multicast
};

class Race {
 public:
  Race(Way way, std::size_t listeners, double share, const Loss& loss)
      : way_(way), shared_(loss.shared ? share : 0, 1, Random(0)) {
    for (std::size_t i = 0; i < listeners; ++i) {
      lines_.emplace_back(loss.shared ? 0 : share, loss.burst, Random(1, i));
    }
    Random random(2);
    for (std::size_t slot = 0; slot < film_->count(); ++slot) {
      for (std::uint8_t& byte : film_->payload(slot)) byte = random.next();
    }
  }

  // The first half of the blocks lets the parity level settle.
  std::string run() {
    const auto half = static_cast<BlockIndex>(std::max<std::size_t>(100, 4000 / lines_.size()));
    for (BlockIndex block = 0; block < 2 * half; ++block) {
      if (block == half) sent_ = requests_ = 0;
      deliver(block);
    }
    return fmt::format("{:.1f}%, {:.1f}", 100 * (sent_ / half / film_->count() - 1),
                       requests_ / half / kBlockLength);
  }

 private:
  // Only the first listener keeps and mends its own copy. The others just count.
  void deliver(BlockIndex block) {
    copies_.clear();
    copies_.emplace_back(std::make_shared<wire::Block>(film_->name(), kShape));
    while (copies_.size() < lines_.size()) copies_.emplace_back(film_);
    next_parity_ = 0;
    multicast(*film_, all_of(*film_));
    if (way_ == Way::kParityAhead && lines_.size() > 1) {
      multicast_parity(level_.packets_for(kShape));
      level_.sent(block, kShape, lines_.size());
    }
    while (std::ranges::any_of(copies_, &PartialBlock::lacking)) mend(block);
    ensure(std::ranges::equal(std::move(copies_[0]).finish()->datagrams(), film_->datagrams()),
           "the block is whole");
  }

  void mend(BlockIndex block) {
    std::set<wire::PacketIndex> wanted;
    std::size_t most_in_a_group = 0;
    for (std::size_t listener = 0; listener < copies_.size(); ++listener) {
      const PacketList needed = copies_[listener].needed(0);
      if (needed.empty()) continue;
      ++requests_;
      if (way_ == Way::kResendToEach || way_ == Way::kParityAhead) {
        level_.asked(listener, block, needed.size());
        sent_ += needed.size();
        for (const auto slot : needed) hear(listener, *film_, slot);
      }
      wanted.insert(needed.begin(), needed.end());
      std::vector<std::size_t> in_group(parity_groups(kShape));
      for (const auto slot : needed) ++in_group[slot % in_group.size()];
      most_in_a_group = std::max(most_in_a_group, std::ranges::max(in_group));
    }
    const std::size_t parity = most_in_a_group * parity_groups(kShape);
    if (way_ == Way::kParityOnRequest && next_parity_ + parity <= max_parity(kShape)) {
      multicast_parity(parity);
    } else if (way_ == Way::kParityOnRequest || way_ == Way::kResendToAll) {
      multicast(*film_, {wanted.begin(), wanted.end()});
    }
  }

  static PacketList all_of(const wire::Block& run) {
    PacketList slots;
    while (slots.size() < run.count()) slots.push_back(slots.size());
    return slots;
  }

  void multicast_parity(std::size_t count) {
    const wire::BlockRef parity = make_parity(*film_, next_parity_, count);
    next_parity_ += count;
    multicast(*parity, all_of(*parity));
  }

  void multicast(const wire::Block& run, PacketList slots) {
    sent_ += slots.size();
    const auto lost = std::ranges::remove_if(slots, [&](auto) { return shared_.next(1) != 0; });
    slots.erase(lost.begin(), lost.end());
    for (std::size_t listener = 0; listener < copies_.size(); ++listener) {
      for (const auto slot : slots) hear(listener, run, slot);
    }
  }

  void hear(std::size_t listener, const wire::Block& run, wire::PacketIndex slot) {
    if (lines_[listener].next(1) != 0) return;
    copies_[listener].add(wire::Packets::read(run.datagram(slot)).value());
  }

  Way way_;
  line::Strikes shared_;
  std::vector<line::Strikes> lines_;
  std::shared_ptr<wire::Block> film_ = std::make_shared<wire::Block>(wire::BlockName(), kShape);
  std::vector<PartialBlock> copies_;
  ParityLevel level_;
  std::size_t next_parity_ = 0;
  double sent_ = 0;
  double requests_ = 0;
};

void print_row(const Loss& loss, double share, std::size_t listeners) {
  std::vector<std::future<std::string>> cells;
  for (const Way way :
       {Way::kResendToEach, Way::kResendToAll, Way::kParityOnRequest, Way::kParityAhead}) {
    cells.push_back(std::async([=] { return Race(way, listeners, share, loss).run(); }));
  }
  fmt::print("| {:g}% {} | {} |", 100 * share, loss.name, listeners);
  for (auto& cell : cells) fmt::print(" {} |", cell.get());
  fmt::print("\n");
}

}  // namespace
}  // namespace kvod::transport

int main() try {
  using kvod::transport::Loss;
  fmt::print(
      "| Loss | Listeners | Resend to each | Resend to all | Parity on request | Parity ahead |\n"
      "|---|---|---|---|---|---|\n");
  for (const Loss& loss :
       {Loss{"independent"}, Loss{"in bursts of 8", 8}, Loss{"shared", 1, true}}) {
    for (const double share : {0.001, 0.01, 0.1}) {
      for (const std::size_t listeners : {1, 4, 16, 250, 4000}) {
        kvod::transport::print_row(loss, share, listeners);
      }
    }
  }
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
