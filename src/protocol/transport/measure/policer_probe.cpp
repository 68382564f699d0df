#include "protocol/transport/measure/policer_probe.h"

#include <algorithm>
#include <utility>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToAsk = 400ms;  // for film that was lost
constexpr Duration kMeasured = 600ms;
constexpr Duration kTryAgain = 10s;
constexpr double kMuchLoss = 0.15;  // more than any line is promised repair for
constexpr double kMostPadded = 1.5;
constexpr double kLeastPadded = 1.15;  // less would be lost in the noise
constexpr int kStrikes = 2;

}  // namespace

auto PolicerProbe::advance(Time now, const Use& use, Rate most) -> std::optional<Finding> {
  padding_ = std::min(padding_, most);
  if (!settled_ && now >= began_ + kTimeToAsk) settled_ = {now, use};
  if (!settled_ || now < settled_->first + kMeasured) return std::nullopt;
  const auto [since, before] = *std::exchange(settled_, std::nullopt);
  began_ = now;
  const ByteCount sent = use.sent - before.sent;
  const Spell spell{rate_of(sent + use.padding - before.padding, to_seconds(now - since)),
                    sent > ByteCount{} ? std::min(1.0, (use.lost - before.lost) / sent) : 0};
  if (std::exchange(padding_, {}) == Rate{}) return after_plain(now, spell, most);
  padded_ = spell;
  return std::nullopt;
}

// The loss has gone at least half of the way to what it would be if no more were carried.
bool PolicerProbe::shows_limit(Spell plain, Spell padded) {
  return padded.total > kLeastPadded * plain.total &&
         2 * padded.loss >= plain.loss + 1 - plain.carried() / padded.total;
}

auto PolicerProbe::after_plain(Time now, Spell plain, Rate most) -> std::optional<Finding> {
  const Spell earlier = std::exchange(plain_, plain);
  const bool lasts = std::min(earlier.loss, plain.loss) > kMuchLoss;
  const std::optional<Spell> padded = std::exchange(padded_, std::nullopt);
  const bool strikes =
      padded && lasts && shows_limit(earlier, *padded) && shows_limit(plain, *padded);
  strikes_ = strikes ? strikes_ + 1 : 0;
  if (strikes_ == kStrikes) return Finding{plain.carried(), line_loss_};
  if (padded && !strikes) try_at_ = now + kTryAgain;
  if (plain.loss <= kMuchLoss) line_loss_ = std::min(earlier.loss, plain.loss);
  if (lasts && now >= try_at_ && most > kLeastPadded * plain.total) {
    padding_ = std::min(most, kMostPadded * plain.total);
  }
  return std::nullopt;
}

}  // namespace kvod::transport
