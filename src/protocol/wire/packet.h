#pragma once

#include <compare>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/core/bytes.h"
#include "base/core/ids.h"

namespace kvod::wire {

// Every datagram begins with a version and then its kind. Assets store media packets as they go on
// the wire, so those have a version of their own, which moves only when their layout does.
// So have the links between nodes, which can then change without a change to any box.
inline constexpr std::uint8_t kVersion = 3;
inline constexpr std::uint8_t kLinkVersion = 6;  // frozen: the cluster's level has its job
inline constexpr std::uint8_t kMediaVersion = 1;
enum class Kind : std::uint8_t { kMedia = 1, kLink = 2, kSession = 3, kBeacon = 4, kRelay = 5 };
constexpr std::uint8_t version_of(Kind kind) {
  return kind == Kind::kMedia ? kMediaVersion : kind == Kind::kLink ? kLinkVersion : kVersion;
}
std::optional<Kind> kind_of(ByteView datagram);

// The least that every path must carry: what some clouds and tunnels leave of an Ethernet's 1,500.
inline constexpr std::size_t kPathMtu = 1460;
inline constexpr std::size_t kMaxDatagram =
    kPathMtu - 28 - 24;  // less IP, UDP and a relay's header
inline constexpr std::size_t kHeaderBytes = 24;
inline constexpr std::size_t kMaxPayload = kMaxDatagram - kHeaderBytes;
// A line's rate and queue count whole frames, with their UDP, IP and Ethernet headers.
inline constexpr std::size_t kMaxFrame = kMaxDatagram + 42;
inline constexpr double kPayloadShare = static_cast<double>(kMaxPayload) / kMaxFrame;
inline constexpr std::size_t kMaxBlockBytes = std::size_t{4} << 20;
inline constexpr std::size_t kTagBytes = 16;  // of each block's bytes; not counted as payload

using kvod::Track;

// Blocks are named by content, never by stream, so any copy from any source fills a hole.
struct BlockName {
  TitleId title{};
  Track track = Track::kPlay;
  BlockIndex index = 0;

  auto operator<=>(const BlockName&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const BlockName& name) {
    return Hash::combine(std::move(hash), name.title, name.track, name.index);
  }
};

using PacketIndex = std::uint16_t;

// How a block of `bytes` is cut: into the fewest packets that hold it, all of one size.
struct Shape {
  std::uint32_t bytes = 0;

  std::size_t packets() const { return (bytes + kMaxPayload - 1) / kMaxPayload; }
  std::size_t payload() const { return (bytes + packets() - 1) / packets(); }
  std::size_t datagram() const { return kHeaderBytes + payload(); }

  bool operator==(const Shape&) const = default;
};

struct PacketHeader {
  BlockName block;
  Shape shape;
  PacketIndex index = 0;  // parity packets follow the shape's own packets
};

// Empty unless `datagram` is a whole, well-formed media packet.
std::optional<PacketHeader> read_header(ByteView datagram);
void write_header(const PacketHeader& header, std::uint8_t* out);
// Whether the header at `later` is the one at `first`, but for an index that is `by` higher.
bool follows(const std::uint8_t* first, const std::uint8_t* later, std::size_t by);

}  // namespace kvod::wire
