#include "service/sharing/access/buffer_price.h"

#include <cmath>

namespace kvod::sharing {
namespace {

constexpr Seconds kMostWorth = 3600;
constexpr Seconds kMostHistory = 600;

}  // namespace

void BufferPrice::steer(Seconds now, Seconds held, Seconds limit, std::size_t viewers) {
  const Seconds elapsed = std::min(now - steered_at_, kSteerEvery);
  steered_at_ = now;
  limit_ = limit;
  const double crowd = static_cast<double>(viewers) + 1;
  // The fewer the viewers, the more the buffer's fill swings, and the more room it needs.
  const double target = 1 - std::min(0.25, 0.5 / std::sqrt(crowd));
  const double excess = std::clamp(held / std::max(limit, 1.0) - target, -0.1, 0.1);

  // A merge takes about `worth_` seconds to fill its memory, and steering faster would oscillate.
  per_share_ *= std::exp(-4 * excess * elapsed / std::max(worth_, 10.0));
  per_share_ = std::clamp(per_share_, 0.2, 16.0);
  worth_ = std::min(kMostWorth, per_share_ * std::exp(-6 * excess) * limit / crowd);
}

Seconds BufferPrice::reach(const Film& film) const {
  if (keeps_whole(film)) return worth_;
  // With N viewers on a film of length L, streams r apart cost L/r streams and about N*r/2 buffered
  // seconds. That sum is least at this r.
  const double audience = static_cast<double>(film.viewers) * access_nodes_;
  return std::min(worth_, std::sqrt(2 * film.length * worth_ / std::max(audience, 1.0)));
}

bool BufferPrice::keeps_whole(const Film& film) const {
  // In streams: what holding the film costs one node, and what sharing it costs the region at the
  // best spacing, patches included.
  const auto viewers = static_cast<double>(film.viewers);
  const double holding = film.length / std::max(worth_, kTiny);
  const double sharing = std::sqrt(3 * holding * viewers * access_nodes_);
  // In a large region sharing is cheaper, but more than the film's few servers could carry.
  constexpr double kUnbroken = 3;  // viewers within reach, so that film passes from one to the next
  const bool swamps = sharing > server_streams_ && viewers > kUnbroken * holding;
  // Boxes hold part of each offset and patches serve several viewers, so sharing does better than
  // that estimate.
  constexpr double kMargin = 1.5;
  return swamps || sharing > kMargin * access_nodes_ * holding;
}

// A stream whose other subscribers have left waits for the claim, and keeps its reservation. Only a
// large server lets streams that wait take turns at one.
std::size_t BufferPrice::most_claims() const {
  constexpr std::size_t kEnough = 4;  // more would save nothing
  return server_streams_ > kSmallServer ? kEnough : 1;
}

Seconds BufferPrice::least_gain(const Film& film) const {
  return std::clamp(worth_ / 2, film.timeline.block_length(), std::max(2.0, film.box_room / 8));
}

Seconds BufferPrice::history(const Cursor& cursor) const {
  if (!cursor.crowded()) return 0;
  const auto crowd = static_cast<double>(cursor.rides.size() - Cursor::kCrowd);
  return std::min({kMostHistory, limit_ / 16, worth_ * crowd / 50});
}

}  // namespace kvod::sharing
