#include "film/capture/feed/rtp.h"

#include <utility>

#include "film/capture/feed/hash.h"
#include "film/media/ts/packet.h"

namespace kvod::capture {
namespace {

constexpr std::int64_t kRemembered = 8192;  // datagrams: 4 s at 20 Mbit/s

}  // namespace

// RFC 3550, 5.1 and 5.3.1.
ByteView rtp_payload(ByteView datagram) {
  constexpr std::size_t kHeaderBytes = 12;
  if (datagram.size() < kHeaderBytes || datagram[0] >> 6 != 2) return {};
  const bool padded = (datagram[0] & 0x20) != 0;
  const bool extended = (datagram[0] & 0x10) != 0;
  std::size_t header = kHeaderBytes + std::size_t{4} * (datagram[0] & 0x0F);
  if (extended) {
    if (header + 4 > datagram.size()) return {};
    header += 4 + std::size_t{4} * boost::endian::load_big_u16(&datagram[header + 2]);
  }
  const std::size_t padding = padded ? datagram.back() : 0;
  if (header + padding > datagram.size()) return {};
  return datagram.subspan(header, datagram.size() - header - padding);
}

bool is_rtp_of_mpeg_ts(ByteView datagram) {
  constexpr int kMpegTs = 33;  // RFC 3551, table 5
  const ByteView payload = rtp_payload(datagram);
  return !payload.empty() && (datagram[1] & 0x7F) == kMpegTs &&
         payload.size() % media::ts::kPacketBytes == 0 && payload[0] == media::ts::kSyncByte;
}

// A number that has passed is a copy, a straggler, or the mark of a sender that counts anew.
void RtpSequencer::add(ByteView datagram, Time arrival) {
  const ByteView payload = rtp_payload(datagram);
  if (payload.empty()) return;
  const std::uint32_t source = boost::endian::load_big_u32(&datagram[8]);
  const std::int64_t number =
      next_ + static_cast<std::int16_t>(boost::endian::load_big_u16(&datagram[2]) - next_);
  const std::size_t hash = hash_of(datagram);
  const auto past = past_.find(number);
  const bool is_same_source = std::exchange(source_, source) == source;
  if (is_same_source && past != past_.end() && past->second.value_or(hash) == hash) return;
  if (!is_same_source || number < next_ || past != past_.end()) {
    give_up_waiting();
    past_.clear();
    next_ = number;
  }
  past_[number] = hash;
  held_[number] = {Bytes(payload.begin(), payload.end()), arrival};
  release();
  while (is_waiting() &&
         (held_.begin()->second.arrival + kPatience < arrival || std::ssize(held_) > kRemembered)) {
    skip_to_first_held();
  }
  past_.erase(past_.begin(), past_.lower_bound(next_ - kRemembered));
}

void RtpSequencer::give_up_waiting() {
  while (is_waiting()) skip_to_first_held();
}

std::optional<Bytes> RtpSequencer::next_payload() {
  if (ready_.empty()) return std::nullopt;
  Bytes payload = std::move(ready_.front());
  ready_.pop_front();
  return payload;
}

// No stragglers are expected of a long leap. It may be one wild number, and the true ones go on.
void RtpSequencer::skip_to_first_held() {
  constexpr std::int64_t kMostStragglers = 64;
  const std::int64_t first = held_.begin()->first;
  if (first - next_ > kMostStragglers) next_ = first;
  for (; next_ < first; ++next_) past_[next_] = std::nullopt;
  release();
}

void RtpSequencer::release() {
  for (; is_waiting() && held_.begin()->first == next_; ++next_) {
    ready_.push_back(std::move(held_.begin()->second.payload));
    held_.erase(held_.begin());
  }
}

}  // namespace kvod::capture
