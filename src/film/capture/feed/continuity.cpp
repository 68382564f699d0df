#include "film/capture/feed/continuity.h"

#include <algorithm>

#include "film/capture/feed/hash.h"
#include "film/media/ts/packet.h"
#include "protocol/wire/packet.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr int kCounters = 16;
constexpr std::uint8_t kErrorBit = 0x80;  // a receiver sets it where it could not mend a packet
constexpr std::uint8_t kScramblingBits = 0xC0;
constexpr std::size_t kRemembered = 256;  // packets, and losses

}  // namespace

// Filler repeats itself too, so a packet counts as a copy only if it also breaks the count.
void Continuity::pass(ByteView packet, std::int64_t position, Bytes& out) {
  const ByteView payload = ts::payload_of(packet);
  if ((packet[3] & ts::kHasPayload) == 0) return;
  const int counter = packet[3] % kCounters;
  const std::size_t hash = hash_of(payload) + counter;
  const bool follows = !counter_ || counter == (*counter_ + 1) % kCounters;
  if (!follows && std::ranges::count(latest_, hash) > 0) return;
  counter_ = counter;
  latest_.push_back(hash);
  if (latest_.size() > kRemembered) latest_.pop_front();
  if ((packet[3] & kScramblingBits) == 0) ++clear_packets_;

  if (!follows) losses_.push_back(unit_position_);
  const bool goes_on = std::exchange(was_flushed_, false) && follows;
  if (ts::begins_unit(packet)) {
    unit_.clear();
    unit_position_ = position;
  } else if (goes_on) {
    out.insert(out.end(), unit_.begin(), unit_.end());
    if (!losses_.empty() && losses_.back() == unit_position_) losses_.push_back(position);
    unit_position_ = position;
  }
  if ((packet[1] & kErrorBit) != 0) losses_.push_back(unit_position_);
  while (losses_.size() > kRemembered) losses_.pop_front();
  if (unit_.size() < wire::kMaxBlockBytes) unit_.insert(unit_.end(), packet.begin(), packet.end());
  out.insert(out.end(), packet.begin(), packet.end());
}

Loss Continuity::loss_at(std::int64_t position) {
  Loss loss = Loss::kNone;
  for (; !losses_.empty() && losses_.front() < position; losses_.pop_front()) loss = Loss::kBefore;
  return !losses_.empty() && losses_.front() == position ? Loss::kWithin : loss;
}

bool Continuity::may_be_unfinished(std::int64_t position) const {
  constexpr std::size_t kClockReferenceBytes = 8;
  return position == unit_position_ && !unit_.empty() &&
         ts::adaptation_bytes(ByteView(unit_).last(ts::kPacketBytes)) <= kClockReferenceBytes;
}

}  // namespace kvod::capture
