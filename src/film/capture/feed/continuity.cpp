#include "film/capture/feed/continuity.h"

#include <algorithm>

#include "film/capture/feed/hash.h"
#include "film/media/ts/packet.h"
#include "protocol/wire/packet.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr int kPacketsInADatagram = 7;
constexpr std::uint8_t kErrorBit = 0x80;  // a receiver sets it where it could not mend a packet
constexpr std::uint8_t kScramblingBits = 0xC0;

// The discontinuity_indicator, which a splicer sets.
bool declares_a_leap(ByteView packet) {
  return ts::adaptation_bytes(packet) > 1 && (packet[5] & 0x80) != 0;
}

// What an encoder of constant rate pads a picture with.
bool is_filler(ByteView packet) {
  const ByteView payload = ts::payload_of(packet);
  return std::ranges::adjacent_find(payload, std::not_equal_to()) == payload.end();
}

}  // namespace

// A packet that has come before and breaks the count is a copy. One that keeps the count may be a
// copy too, or filler or silence, and the counter of the next new packet shows which.
void Continuity::pass(ByteView packet, std::int64_t origin, Bytes& out) {
  if ((packet[3] & ts::kHasPayload) == 0) {
    if (!declares_a_leap(packet)) return;
    release(origin, out);
    return counter_.reset();
  }
  const int counter = packet[3] % kCounters;
  const std::size_t hash = hash_of(ts::payload_of(packet)) + counter;
  const auto doubtful = static_cast<int>(doubtful_.size());
  const int surplus = (counter_.value_or(0) + doubtful + 1 + kCounters - counter) % kCounters;
  if (const auto known = std::ranges::find(latest_, hash); known != latest_.end()) {
    // Filler that had been forgotten would be taken for new, even in a copy.
    std::rotate(known, known + 1, latest_.end());
    weigh_a_repeat(packet, surplus);
    if (doubtful_.size() > kRemembered) {
      were_copies_ = false;
      release(origin, out);
    }
    return;
  }
  latest_.push_back(hash);
  if (latest_.size() > kRemembered) latest_.pop_front();
  if (surplus <= doubtful && !declares_a_leap(packet)) doubtful_.resize(doubtful - surplus);
  if (doubtful > 0) were_copies_ = doubtful_.empty();
  release(origin, out);
  admit(packet, origin + std::ssize(out), out);
}

// `surplus` is how far its counter is behind the count.
void Continuity::weigh_a_repeat(ByteView packet, int surplus) {
  // A picture begins only once, so the filler before this was part of the same copy.
  if (ts::begins_unit(packet)) stray_filler_ = 0;
  if (is_filler(packet)) {
    const bool follows_data =
        doubtful_.empty() && !unit_.empty() && !is_filler(ByteView(unit_).last(ts::kPacketBytes));
    if (stray_filler_ > 0 || (follows_data && surplus != 0)) ++stray_filler_;
    // Data that had come before, and fitted the count by chance, gives its place back.
    if (surplus <= std::ssize(doubtful_) &&
        !std::all_of(doubtful_.end() - surplus, doubtful_.end(), is_filler)) {
      doubtful_.resize(doubtful_.size() - std::exchange(surplus, 0));
    }
  }
  if (surplus == 0) doubtful_.emplace_back(packet.begin(), packet.end());
}

void Continuity::release(std::int64_t origin, Bytes& out) {
  // Filler that broke the count was a copy only if it was short, and data went on straight after.
  const int strays = std::exchange(stray_filler_, 0);
  if (strays > (doubtful_.empty() ? kPacketsInADatagram : 0)) losses_.push_back(unit_position_);
  if (were_copies_) doubtful_.clear();
  for (const Bytes& packet : std::exchange(doubtful_, {})) {
    admit(packet, origin + std::ssize(out), out);
  }
}

void Continuity::admit(ByteView packet, std::int64_t position, Bytes& out) {
  const int counter = packet[3] % kCounters;
  const bool follows =
      !counter_ || counter == (*counter_ + 1) % kCounters || declares_a_leap(packet);
  counter_ = counter;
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
