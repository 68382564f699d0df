#include "client/gateway/hls/package.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "client/gateway/hls/counters.h"
#include "film/media/frames.h"
#include "film/media/ts/muxer.h"
#include "film/media/ts/packet.h"

// The tables are those of ISO/IEC 13818-1, 2.4.4. Remuxing with FFmpeg would copy each byte three
// times and restart the continuity counters.
namespace kvod::gateway::hls {
namespace {

using namespace media::ts;
using Crc = boost::crc_optimal<32, 0x04C11DB7, 0xFFFFFFFF, 0, false, false>;

constexpr std::size_t kCrcBytes = 4;
constexpr std::size_t kAssociationBytes = 12;  // with one programme
constexpr std::size_t kMapHeaderBytes = 12;
constexpr std::size_t kStreamHeaderBytes = 5;

std::size_t length_at(const std::uint8_t* bytes) {
  return boost::endian::load_big_u16(bytes) & 0xFFF;
}

// The first section on `pid`, without its CRC. Empty if there is none.
Bytes read_section(ByteView packets, Pid pid) {
  Bytes payloads;
  for (; !packets.empty(); packets = packets.subspan(kPacketBytes)) {
    if (pid_of(packets) != pid) continue;
    const ByteView packet = packets.first(kPacketBytes);
    payloads.insert(
        payloads.end(),
        packet.begin() + std::min(kHeaderBytes + adaptation_bytes(packet), kPacketBytes),
        packet.end());
    if (payloads.empty()) continue;
    const std::size_t start = 1 + payloads[0];  // after the pointer field
    if (payloads.size() < start + 3) continue;
    const std::size_t end = start + 3 + length_at(&payloads[start + 1]);
    if (end > payloads.size() || end < start + kCrcBytes) continue;
    return {payloads.begin() + start, payloads.begin() + (end - kCrcBytes)};
  }
  return {};
}

// Each block has each table once, so the block's number serves as the continuity counter.
bool write_section(Bytes& out, Pid pid, BlockIndex block, Bytes section) {
  if (kHeaderBytes + 1 + section.size() + kCrcBytes > kPacketBytes) return false;
  boost::endian::store_big_u16(&section[1], 0xB000 | (section.size() - 3 + kCrcBytes));
  Crc crc;
  crc.process_bytes(section.data(), section.size());

  const std::size_t start = out.size();
  out.resize(start + kPacketBytes, 0xFF);
  std::uint8_t* packet = &out[start];
  write_header(packet, kUnitStart | pid, kHasPayload | block % 16);
  packet[kHeaderBytes] = 0;
  boost::endian::store_big_u32(std::ranges::copy(section, packet + kHeaderBytes + 1).out,
                               crc.checksum());
  return true;
}

// The start of a picture, or of a frame of sound.
struct UnitStart {
  Ticks shown = 0;
  Ticks decoded = 0;
  ByteView start;
};

// From the packet that has its PES header (2.4.3.6).
std::optional<UnitStart> read_unit(ByteView packet) {
  constexpr std::size_t kFixedBytes = 9;
  constexpr std::size_t kStampBytes = 5;
  if (packet.empty()) return std::nullopt;
  const ByteView header =
      packet.subspan(std::min(kHeaderBytes + adaptation_bytes(packet), kPacketBytes));
  if (header.size() < kFixedBytes) return std::nullopt;
  const std::size_t stamps = std::max(header[7] >> 6, 1) - 1;
  if (stamps == 0 || header[8] < stamps * kStampBytes || header.size() < kFixedBytes + header[8]) {
    return std::nullopt;
  }
  const auto stamp = [&](std::size_t number) {
    const auto bits = static_cast<Ticks>(
        boost::endian::load_big_u40(&header[kFixedBytes + number * kStampBytes]));
    return (bits >> 33 & 7) << 30 | (bits >> 17 & 0x7FFF) << 15 | (bits >> 1 & 0x7FFF);
  };
  return UnitStart{stamp(0), stamp(stamps - 1), header.subspan(kFixedBytes + header[8])};
}

// A programme map, divided among the renditions.
struct Division {
  std::vector<Pid> streams;           // the picture's first
  std::vector<Rendition> renditions;  // of each
  std::vector<Bytes> maps;
};

Division divide(const Title& title, ByteView map) {
  if (map.size() < kMapHeaderBytes) return {};
  const std::size_t first = kMapHeaderBytes + length_at(&map[kMapHeaderBytes - 2]);
  if (first + kStreamHeaderBytes > map.size()) return {};
  Division division;
  division.maps.resize(std::max<std::size_t>(1, title.audio_streams()),
                       {map.begin(), map.begin() + first});
  for (std::size_t at = first; at + kStreamHeaderBytes <= map.size();) {
    const std::size_t end = at + kStreamHeaderBytes + length_at(&map[at + 3]);
    const std::size_t stream = division.streams.size();
    if (end > map.size() || stream > title.audio_streams()) return {};
    const Rendition rendition =
        stream == 0 ? kMainRendition : rendition_of_audio(title, stream - 1);
    Bytes& own = division.maps[rendition];
    own.insert(own.end(), map.begin() + at, map.begin() + end);
    // The clock reference travels with the picture, so the others have none.
    if (rendition != kMainRendition) boost::endian::store_big_u16(&own[8], 0xFFFF);
    division.streams.push_back(pid_at(&map[at + 1]));
    division.renditions.push_back(rendition);
    at = end;
  }
  return division;
}

}  // namespace

// Renditions are numbered as the streams are, but the main one's sound changes places with the
// first.
Rendition rendition_of_audio(const Title& title, std::size_t stream) {
  const std::size_t main = title.aac_stream(0);
  if (stream == main) return kMainRendition;
  return static_cast<Rendition>(stream == 0 ? main : stream);
}

std::optional<Package> Package::of(const Title& title, BlockIndex block, ByteView plaintext,
                                   Encoding known) {
  const auto frames = media::Frames::parse(plaintext);
  if (!frames) return std::nullopt;
  ByteView packets = plaintext.subspan(media::Frames::table_bytes(frames->size()));
  if (packets.empty() || packets.size() % kPacketBytes != 0 || packets[0] != kSyncByte) return {};

  const Bytes association = read_section(packets, kAssociationPid);
  if (association.size() != kAssociationBytes) return std::nullopt;
  const Pid map_pid = pid_at(&association[kAssociationBytes - 2]);
  const auto [streams, renditions, maps] = divide(title, read_section(packets, map_pid));
  if (maps.empty()) return std::nullopt;

  Package package{std::vector<Bytes>(maps.size())};
  package.renditions[0].reserve(packets.size());
  for (std::size_t rendition = 0; rendition < maps.size(); ++rendition) {
    Bytes& out = package.renditions[rendition];
    write_section(out, kAssociationPid, block, association);
    if (!write_section(out, map_pid, block, maps[rendition])) return std::nullopt;
  }
  const Bytes rounded_off =
      title.timeline.extent.live_since ? round_off_counters(packets) : Bytes();
  if (!rounded_off.empty()) packets = rounded_off;
  // The packet that begins the key frame, and the one that begins each stream's last sound.
  std::vector<ByteView> units(streams.size());
  int pictures = 0;
  for (std::size_t at = 0; at < packets.size(); at += kPacketBytes) {
    const std::size_t stream =
        std::ranges::find(streams, pid_at(&packets[at + 1])) - streams.begin();
    if (stream == streams.size()) continue;
    if ((packets[at + 1] << 8 & kUnitStart) != 0 && (stream > 0 || units[0].empty())) {
      units[stream] = packets.subspan(at, kPacketBytes);
    }
    Bytes& out = package.renditions[renditions[stream]];
    out.insert(out.end(), &packets[at], &packets[at] + kPacketBytes);
    if (stream == 0) package.last_counter = packets[at + 3] % 16;
    if (stream == 0 && (packets[at + 1] << 8 & kUnitStart) != 0) ++pictures;
    if (stream == 0 && pictures <= 1) package.key_frame_bytes = out.size();
  }

  package.encoding = std::move(known);
  if (!package.encoding.shape) {
    package.encoding.shape = shape_of_block(plaintext, title.video.codec);
  }
  if (const auto key_frame = read_unit(units[0])) {
    package.first_counter = units[0][3] % 16;
    package.encoding.decoded_early =
        std::clamp<Ticks>(key_frame->shown - key_frame->decoded, 0, Muxer::kEarliestDecoding);
  }
  for (std::size_t stream = 1; stream < streams.size(); ++stream) {
    Seconds end = 0;
    const auto unit = read_unit(units[stream]);
    if (const auto format = unit ? SoundFormat::of(unit->start) : std::nullopt) {
      package.encoding.sounds[stream - 1] = *format;
      end =
          static_cast<Seconds>(unit->shown - Muxer::kDelay) / kTicksPerSecond + format->duration();
    }
    const Bytes padding = silence_after(end, title, block, stream - 1, package.encoding);
    Bytes& out = package.renditions[renditions[stream]];
    out.insert(out.end(), padding.begin(), padding.end());
  }
  return package;
}

std::size_t Package::bytes() const {
  std::size_t total = 0;
  for (const Bytes& rendition : renditions) total += rendition.capacity();
  return total;
}

}  // namespace kvod::gateway::hls
