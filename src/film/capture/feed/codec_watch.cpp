#include "film/capture/feed/codec_watch.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

// The layouts are those of ISO/IEC 13818-1, 2.4.3.2 and 2.4.4.8.
namespace kvod::capture {
namespace {

constexpr std::size_t kPacketBytes = 188;
constexpr std::uint8_t kSyncByte = 0x47;
constexpr std::uint8_t kPmt = 2;
constexpr std::uint8_t kPrivateData = 6;

int pid_at(ByteView bytes, std::size_t at) {
  return boost::endian::load_big_u16(&bytes[at]) & 0x1FFF;
}
std::size_t length_at(ByteView bytes, std::size_t at) {
  return boost::endian::load_big_u16(&bytes[at]) & 0xFFF;
}
ByteView skip(ByteView bytes, std::size_t count) {
  return bytes.subspan(std::min(count, bytes.size()));
}
void add_to(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

}  // namespace

std::size_t CodecWatch::read(std::span<std::uint8_t> out) {
  for (;;) {
    while (next_tables_.empty() && held_.size() - inspected_ >= kPacketBytes) {
      const bool is_packet = held_[inspected_] == kSyncByte;
      if (is_packet) inspect(ByteView(held_).subspan(inspected_, kPacketBytes));
      inspected_ += is_packet ? kPacketBytes : 1;
    }
    if (inspected_ > 0 || !next_tables_.empty()) break;
    const std::size_t got = source_(out);
    if (got == 0) return 0;
    add_to(held_, out.first(got));
  }
  const std::size_t count = std::min(out.size(), inspected_);
  const auto end = held_.begin() + static_cast<std::ptrdiff_t>(count);
  std::copy(held_.begin(), end, out.begin());
  held_.erase(held_.begin(), end);
  inspected_ -= count;
  return count;
}

bool CodecWatch::begin_next_stretch() {
  if (next_tables_.empty() || inspected_ > 0) return false;
  held_.insert(held_.begin(), next_tables_.begin(), next_tables_.end());
  inspected_ = std::exchange(next_tables_, {}).size();
  return true;
}

void CodecWatch::inspect(ByteView packet) {
  const int pid = pid_at(packet, 1);
  const bool begins = (packet[1] & 0x40) != 0;
  const bool is_adapted = (packet[3] & 0x20) != 0;
  ByteView payload = skip(packet, is_adapted ? 5 + packet[4] : 4);
  if (payload.empty()) return;
  if (begins) {
    if (pid == 0) pat_.assign(packet.begin(), packet.end());
    payload = skip(payload, 1 + payload[0]);
    unfinished_.erase(pid);
    if (!payload.empty() && payload[0] == kPmt) unfinished_[pid] = {};
  }
  const auto found = unfinished_.find(pid);
  if (found == unfinished_.end()) return;
  auto& [packets, section] = found->second;
  add_to(packets, packet);
  add_to(section, payload);
  if (section.size() < 3 || section.size() < 3 + length_at(section, 1)) return;
  if (changes_a_codec(ByteView(section).first(3 + length_at(section, 1)))) {
    next_tables_ = pat_;
    add_to(next_tables_, packets);
  }
  unfinished_.erase(found);
}

// The table's version is no guide, since an encoder that restarts counts from 0 again.
bool CodecWatch::changes_a_codec(ByteView section) {
  constexpr std::size_t kHeaderBytes = 12;
  constexpr std::size_t kEntryBytes = 5;
  constexpr std::size_t kCrcBytes = 4;
  if (section.size() < kHeaderBytes + kCrcBytes ||
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, section.data(), section.size()) != 0) {
    return false;
  }
  bool changes = false;
  ByteView rest =
      skip(section.first(section.size() - kCrcBytes), kHeaderBytes + length_at(section, 10));
  while (rest.size() >= kEntryBytes) {
    const ByteView entry = rest.first(std::min(rest.size(), kEntryBytes + length_at(rest, 3)));
    rest = skip(rest, entry.size());
    // DVB gives several codecs this one type, and tells them apart by their descriptors' tags.
    Bytes codec{entry[0]};
    for (ByteView tags = skip(entry, kEntryBytes); entry[0] == kPrivateData && tags.size() >= 2;
         tags = skip(tags, 2 + tags[1])) {
      codec.push_back(tags[0]);
    }
    const int pid = pid_at(entry, 1);
    const Bytes former = std::exchange(codecs_[pid], codec);
    changes |= !former.empty() && former != codec && matters_(pid);
  }
  return changes;
}

}  // namespace kvod::capture
