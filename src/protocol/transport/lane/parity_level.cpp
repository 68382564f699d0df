#include "protocol/transport/lane/parity_level.h"

#include <algorithm>
#include <bit>

#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

constexpr std::size_t kRoundBlocks = 20;  // about ten seconds
// Feedback is worth avoiding for its own sake: an ask is charged this part of a block.
constexpr std::size_t kAsksPerBlock = 20;
// No rider's asks count for more than this part of a step, so one bad line raises nothing.
constexpr std::size_t kFewestAskers = 3;
// Lines that keep asking while over nine tenths of the crowd do not are repaired privately.
constexpr std::size_t kMinority = 10;
// A step down brings about six times the asks, so it must be far from the step up.
constexpr std::size_t kCalmRounds = 3;
constexpr std::size_t kCalmRatio = 8;
constexpr std::size_t kCrowd = 16;  // fewer riders say more about their own lines than the network

// With any more, a box's groups would leave too little of its line. It mends a loss of about 30%.
std::size_t most_per_group(wire::Shape shape) {
  const std::size_t data = shape.packets() / parity_groups(shape);
  return std::max(2 + data / 2, data * 3 / 5);
}

}  // namespace

void ParityLevel::consult(Experience& experience, std::size_t riders) {
  if (riders < kCrowd) return;
  std::size_t& usual = experience.at(std::bit_width(riders));
  if (riders_ < kCrowd) per_group_ = std::max(per_group_, usual);
  usual = per_group_;
}

std::size_t ParityLevel::packets_for(wire::Shape shape) const {
  return std::min(per_group_, most_per_group(shape)) * parity_groups(shape);
}

// What one more packet in each group costs over a round.
std::size_t ParityLevel::step_cost() const { return kRoundBlocks * parity_groups(shape_); }

void ParityLevel::asked(std::uint32_t receiver, BlockIndex block, std::size_t packets) {
  if (block < round_from_ || riders_ == 0) return;
  std::size_t& charged = askers_[receiver];
  if (earlier_askers_.contains(receiver) && earlier_askers_.size() * kMinority < riders_) return;
  const std::size_t most = step_cost() / kFewestAskers + 1;
  const std::size_t fee = (shape_.packets() + kAsksPerBlock - 1) / kAsksPerBlock;
  const std::size_t cost = std::min(packets + fee, most - std::min(most, charged));
  if (cost == 0) return;
  charged += cost;
  cost_ += cost;
  ++asks_;
  packets_asked_ += packets;
}

// One more packet mends about three quarters of what was asked for, unless the holes are deep. For
// those the rise doubles, so that one unlucky block raises little and lasting loss is soon met.
std::size_t ParityLevel::next_rise() const {
  const bool lasting = round_blocks_ <= 1;  // the first block at the new level was asked about
  const std::size_t depth = lasting ? packets_asked_ / asks_ / parity_groups(shape_) : 0;
  return std::max<std::size_t>((std::bit_width(cost_ / step_cost()) + 1) / 2,
                               std::min(2 * rise_, depth));
}

void ParityLevel::sent(BlockIndex block, wire::Shape shape, std::size_t riders) {
  shape_ = shape;
  riders_ = riders;
  if (cost_ > step_cost()) {
    rise_ = next_rise();
    per_group_ = std::min(per_group_ + rise_, most_per_group(shape));
    calm_rounds_ = calm_cost_ = 0;
    begin_round(block + 1);  // this block has gone with the old level
  } else if (++round_blocks_ == kRoundBlocks) {
    calm_cost_ += cost_;
    if (++calm_rounds_ == kCalmRounds) {
      if (per_group_ > 0 && calm_cost_ * kCalmRatio <= kCalmRounds * step_cost()) --per_group_;
      calm_rounds_ = calm_cost_ = 0;
    }
    begin_round(block);
  }
}

void ParityLevel::begin_round(BlockIndex block) {
  round_from_ = block;
  round_blocks_ = cost_ = asks_ = packets_asked_ = 0;
  earlier_askers_ = std::exchange(askers_, {});
}

}  // namespace kvod::transport
