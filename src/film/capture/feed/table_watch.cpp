#include "film/capture/feed/table_watch.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <set>
#include <utility>

#include "film/media/ts/packet.h"

// The layout is that of ISO/IEC 13818-1, 2.4.4.8.
namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr std::uint8_t kPmt = 2;
constexpr std::size_t kEntryBytes = 5;

std::size_t length_at(ByteView bytes, std::size_t at) {
  return boost::endian::load_big_u16(&bytes[at]) & 0xFFF;
}
ByteView skip(ByteView bytes, std::size_t count) {
  return bytes.subspan(std::min(count, bytes.size()));
}
void add_to(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

// The bytes of an entry that give its stream's codec, language and role.
Bytes kind_of(ByteView entry) {
  // DVB gives several codecs this one type, and tells them apart by their descriptors' tags.
  constexpr std::uint8_t kPrivateData = 6;
  constexpr std::uint8_t kLanguageTag = 0x0A;
  constexpr std::uint8_t kDvbExtensionTag = 0x7F;
  Bytes kind{entry[0]};
  for (ByteView tags = skip(entry, kEntryBytes); tags.size() >= 2; tags = skip(tags, 2 + tags[1])) {
    if (tags[0] == kLanguageTag || tags[0] == kDvbExtensionTag) {
      add_to(kind, tags.first(std::min<std::size_t>(tags.size(), 2 + tags[1])));
    } else if (entry[0] == kPrivateData) {
      kind.push_back(tags[0]);
    }
  }
  return kind;
}

}  // namespace

Bytes TableWatch::inspect(ByteView packet) {
  const int pid = ts::pid_of(packet);
  ByteView payload = ts::payload_of(packet);
  if (payload.empty()) return {};
  if (ts::begins_unit(packet)) {
    if (pid == ts::kAssociationPid) pat_.assign(packet.begin(), packet.end());
    payload = skip(payload, 1 + payload[0]);
    unfinished_.erase(pid);
    if (!payload.empty() && payload[0] == kPmt) unfinished_[pid] = {};
  }
  const auto found = unfinished_.find(pid);
  if (found == unfinished_.end()) return {};
  auto& [packets, section] = found->second;
  add_to(packets, packet);
  add_to(section, payload);
  if (section.size() < 3 || section.size() < 3 + length_at(section, 1)) return {};
  Bytes tables;
  if (changes_a_stream(ByteView(section).first(3 + length_at(section, 1)))) {
    tables = pat_;
    add_to(tables, packets);
  }
  unfinished_.erase(found);
  return tables;
}

// The table's version is no guide, since an encoder that restarts counts from 0 again.
bool TableWatch::changes_a_stream(ByteView section) {
  constexpr std::size_t kHeaderBytes = 12;
  constexpr std::size_t kCrcBytes = 4;
  if (section.size() < kHeaderBytes + kCrcBytes ||
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, section.data(), section.size()) != 0) {
    return false;
  }
  const int programme = boost::endian::load_big_u16(&section[3]);
  bool changes = false;
  std::set<int> listed;
  ByteView rest =
      skip(section.first(section.size() - kCrcBytes), kHeaderBytes + length_at(section, 10));
  while (rest.size() >= kEntryBytes) {
    const ByteView entry = rest.first(std::min(rest.size(), kEntryBytes + length_at(rest, 3)));
    rest = skip(rest, entry.size());
    const int pid = ts::pid_at(&entry[1]);
    listed.insert(pid);
    const Bytes kind = kind_of(entry);
    const Bytes former = std::exchange(entries_[pid], {programme, kind}).kind;
    changes |= !former.empty() && former != kind && matters_(pid);
  }
  std::erase_if(entries_, [&](const auto& each) {
    const bool has_left = each.second.programme == programme && !listed.contains(each.first);
    changes |= has_left && matters_(each.first);
    return has_left;
  });
  return changes;
}

}  // namespace kvod::capture
