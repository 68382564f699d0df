#include "film/ingest/read/parts.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <array>
#include <fstream>

namespace kvod::ingest {
namespace {

// ISO/IEC 13818-1, 2.4.3.2 and 2.4.4.
constexpr std::size_t kPacketBytes = 188;
constexpr int kSyncByte = 0x47;
constexpr int kProgramMapTable = 2;
constexpr std::size_t kMapHeaderBytes = 12;
constexpr std::size_t kEntryHeaderBytes = 5;
constexpr std::size_t kCrcBytes = 4;

int pid_at(ByteView bytes) { return (bytes[0] & 0x1F) << 8 | bytes[1]; }
std::size_t length_at(ByteView bytes) { return (bytes[0] & 0xF) << 8 | bytes[1]; }

// The program map that lies whole and undamaged in this packet, without its CRC; or nothing.
ByteView program_map_in(ByteView packet) {
  if ((packet[1] & 0x40) == 0) return {};
  const std::size_t pointer = (packet[3] & 0x20) != 0 ? 5 + packet[4] : 4;
  if (pointer >= kPacketBytes) return {};
  const std::size_t start = pointer + 1 + packet[pointer];
  if (start + kMapHeaderBytes > kPacketBytes || packet[start] != kProgramMapTable) return {};
  const std::size_t size = 3 + length_at(packet.subspan(start + 1));
  if (size < kMapHeaderBytes + kCrcBytes || start + size > kPacketBytes ||
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, &packet[start], size) != 0) {
    return {};
  }
  return packet.subspan(start, size - kCrcBytes);
}

// Notes each PID's stream type, and says whether any had another before.
bool changes_a_codec(ByteView map, std::map<int, int>& types) {
  std::map<int, int> named;
  for (std::size_t at = kMapHeaderBytes + length_at(map.subspan(10));
       at + kEntryHeaderBytes <= map.size();
       at += kEntryHeaderBytes + length_at(map.subspan(at + 3))) {
    named[pid_at(map.subspan(at + 1))] = map[at];
  }
  bool changed = false;
  for (const auto& [pid, type] : named) changed |= types.emplace(pid, type).first->second != type;
  if (changed) types = named;
  return changed;
}

}  // namespace

std::vector<Part> split_where_codecs_change(const std::filesystem::path& file) {
  constexpr std::size_t kMostParts = 1000;
  std::vector<Part> parts{{file}};
  if (!Input(parts[0]).is("mpegts")) return parts;

  std::ifstream in(file, std::ios::binary);
  std::array<std::uint8_t, kPacketBytes> packet{kSyncByte};
  std::map<int, int> types;
  std::int64_t position = 0;
  std::int64_t last_association_table = 0;
  while (in.ignore(std::numeric_limits<std::streamsize>::max(), kSyncByte)) {
    position += in.gcount() - 1;
    if (!in.read(reinterpret_cast<char*>(&packet[1]), kPacketBytes - 1)) break;
    if (pid_at(ByteView(packet).subspan(1)) == 0) last_association_table = position;
    const ByteView map = program_map_in(packet);
    if (!map.empty() && changes_a_codec(map, types) &&
        last_association_table > parts.back().begin) {
      if (parts.size() == kMostParts) throw Error("its codecs change over {} times", kMostParts);
      parts.back().end = last_association_table;
      parts.push_back({file, last_association_table});
    }
    position += kPacketBytes;
  }
  return parts;
}

}  // namespace kvod::ingest
