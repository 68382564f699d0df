#include "film/capture/feed/copy_filter.h"

#include <algorithm>
#include <set>

#include "film/capture/feed/continuity.h"
#include "film/capture/feed/hash.h"
#include "film/media/ts/nal.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr ts::Pid kNullPid = 0x1FFF;

// Those that take part in a count. None, if the sender cuts its datagrams anywhere.
std::vector<ByteView> counted_packets(ByteView datagram) {
  std::vector<ByteView> packets;
  for (; !datagram.empty(); datagram = datagram.subspan(ts::kPacketBytes)) {
    if (datagram.size() < ts::kPacketBytes || datagram[0] != ts::kSyncByte) return {};
    const ByteView packet = datagram.first(ts::kPacketBytes);
    if (ts::pid_of(packet) != kNullPid && !ts::payload_of(packet).empty()) {
      packets.push_back(packet);
    }
  }
  return packets;
}

// Whether it begins a PES packet that has one. No stream sends that twice.
bool has_a_timestamp(ByteView packet) {
  constexpr std::size_t kFlags = 7;
  const ByteView payload = ts::payload_of(packet);
  return ts::begins_unit(packet) && payload.size() > kFlags &&
         std::ranges::equal(payload.first(ts::kStartCode.size()), ts::kStartCode) &&
         (payload[kFlags] & 0x80) != 0;
}

// Filler may have a header and an end.
bool has_data(ByteView packet) {
  constexpr std::ptrdiff_t kAroundFiller = 8;
  const ByteView payload = ts::payload_of(packet);
  return std::ssize(payload) - std::ranges::count(payload, payload[payload.size() / 2]) >
         kAroundFiller;
}

}  // namespace

bool CopyFilter::is_copy(ByteView datagram) {
  const std::size_t hash = hash_of(datagram);
  const auto twin = std::ranges::find(latest_, hash, &Passed::hash);
  if (twin != latest_.end() && datagram.size() >= ts::kPacketBytes) {
    // No counter can come round so soon.
    if (position_ - twin->position < Continuity::kCounters * ts::kPacketBytes) return true;
    const std::vector<ByteView> packets = counted_packets(datagram);
    if (std::ranges::any_of(packets, has_a_timestamp)) return true;
    // Filler that breaks the count may be all that shows a loss. It passes, but moves no count.
    if (breaks_the_count(packets)) return std::ranges::any_of(packets, has_data);
  }
  note(datagram, hash);
  return false;
}

bool CopyFilter::breaks_the_count(std::span<const ByteView> packets) const {
  std::set<ts::Pid> met;
  return std::ranges::any_of(packets, [&](ByteView packet) {
    const auto last = counters_.find(ts::pid_of(packet));
    return last != counters_.end() && met.insert(last->first).second &&
           (packet[3] - last->second - 1) % Continuity::kCounters != 0;
  });
}

void CopyFilter::note(ByteView datagram, std::size_t hash) {
  latest_.push_front({hash, position_});
  position_ += datagram.size();
  while (!latest_.empty() &&
         position_ - latest_.back().position > Continuity::kRemembered * ts::kPacketBytes) {
    latest_.pop_back();
  }
  for (const ByteView packet : counted_packets(datagram)) counters_[ts::pid_of(packet)] = packet[3];
}

}  // namespace kvod::capture
