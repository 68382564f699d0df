#pragma once

#include <boost/endian/conversion.hpp>

#include "base/core/bytes.h"

// The header of a transport packet (ISO/IEC 13818-1, 2.4.3.2), for work that needs no demuxer.
namespace kvod::media::ts {

using Pid = std::uint16_t;

inline constexpr std::size_t kPacketBytes = 188;
inline constexpr std::size_t kHeaderBytes = 4;
inline constexpr std::uint8_t kSyncByte = 0x47;
inline constexpr Pid kAssociationPid = 0;

inline constexpr Pid kUnitStart = 0x4000;  // a flag beside the PID
// These share the last byte with the continuity counter.
inline constexpr std::uint8_t kHasAdaptation = 0x20;
inline constexpr std::uint8_t kHasPayload = 0x10;

inline Pid pid_at(const std::uint8_t* bytes) { return boost::endian::load_big_u16(bytes) & 0x1FFF; }
inline Pid pid_of(ByteView packet) { return pid_at(&packet[1]); }

// With the byte that gives its length.
inline std::size_t adaptation_bytes(ByteView packet) {
  return (packet[3] & kHasAdaptation) != 0 ? 1 + packet[kHeaderBytes] : 0;
}

inline bool begins_unit(ByteView packet) { return (packet[1] & kUnitStart >> 8) != 0; }

// Empty if it has none, or claims more adaptation than it has room for.
inline ByteView payload_of(ByteView packet) {
  if ((packet[3] & kHasPayload) == 0) return {};
  return packet.subspan(std::min(kHeaderBytes + adaptation_bytes(packet), packet.size()));
}

inline void write_header(std::uint8_t* packet, Pid pid, std::uint8_t flags_and_counter) {
  packet[0] = kSyncByte;
  boost::endian::store_big_u16(packet + 1, pid);
  packet[3] = flags_and_counter;
}

}  // namespace kvod::media::ts
