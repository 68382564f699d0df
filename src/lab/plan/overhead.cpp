#include "lab/plan/overhead.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"
#include "protocol/wire/packet.h"

namespace kvod::lab::plan {
namespace {

constexpr double kGroupPackets = 132;
// Parity rises until about this many of a group's riders still have to ask.
constexpr double kAskersPerGroup = 0.07;
constexpr double kKeyFrameWeight = 5;
constexpr double kPicturesPerBlock = 2;
constexpr Seconds kRepeatAfter = 0.03;
constexpr Seconds kNoticeLossAfter = 0.007;
constexpr Seconds kGapAfter = 2;  // a block that takes longer is given up
constexpr double kHopelessLoss = 0.9;

void refuse_if_hopeless(const line::Impairment& line, std::string_view key) {
  if (line.loss + line.shared_loss < kHopelessLoss) return;
  throw UsageError("{}.{}: plan needs loss and shared_loss to sum to under {}; try kvod simulate",
                   key, line.loss >= line.shared_loss ? "loss" : "shared_loss", kHopelessLoss);
}

}  // namespace

void refuse_hopeless_lines(const Scenario& scenario) {
  refuse_if_hopeless(scenario.network.core, "network.core");
  refuse_if_hopeless(scenario.network.plant, "network.plant");
  for (std::size_t index = 0; index < scenario.audiences.size(); ++index) {
    refuse_if_hopeless(scenario.audiences[index].plant, fmt::format("audience.{}.plant", index));
  }
}

Overhead::Overhead(const line::Impairment& line, const Cadence& blocks, double stream_bytes_per_s)
    : line_(line),
      loss_(std::min(kHopelessLoss, line.loss + line.shared_loss)),
      packets_(std::ceil(stream_bytes_per_s * blocks.block_length() / wire::kMaxPayload)),
      packets_per_s_(packets_ / blocks.block_length()),
      scan_streams_(kPicturesPerBlock * kKeyFrameWeight /
                    (kKeyFrameWeight + blocks.frames_per_block - 1)) {}

double Overhead::share(std::size_t riders) {
  const double group = packets_ / std::ceil(packets_ / kGroupPackets);
  const double lost = group * loss_;
  while (shares_.size() <= riders) {
    const auto crowd = static_cast<double>(shares_.size());
    // Losses in a group are about Poisson. Each parity packet takes one off those left to resend.
    double parity = 0;
    double exactly = std::exp(-lost);
    double more = 1 - exactly;
    double left = lost;
    while (crowd >= 3 && crowd * more > kAskersPerGroup && parity < group / 2) {
      left -= more;
      exactly *= lost / ++parity;
      more -= exactly;
    }
    shares_.push_back((parity + crowd * left / (1 - loss_)) / group);
  }
  return shares_[riders];
}

Seconds Overhead::delay(Random& random) const {
  return (line_.delay_ms + line_.jitter_ms * random.unit()) / 1000;
}

Seconds Overhead::message_time(Random& random) const {
  Seconds time = delay(random);
  while (random.chance(loss_ * loss_)) time += kRepeatAfter;
  return time;
}

Seconds Overhead::block_time(Random& random, double share) const {
  Seconds time = delay(random);
  for (double packets = packets_ * share;
       time < kGapAfter && random.chance(1 - std::pow(1 - loss_, packets));) {
    time += kNoticeLossAfter + delay(random) + delay(random);
    packets = 1 + std::max(1.0, packets * loss_);  // the ask can be lost too
  }
  return time;
}

}  // namespace kvod::lab::plan
