#include "protocol/wire/packet.h"

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace kvod::wire {
namespace {

struct Layout {
  std::uint8_t version;
  Kind kind;
  Track track;
  std::uint8_t reserved;
  boost::endian::big_int32_t block;
  boost::endian::big_uint64_t title;
  boost::endian::big_uint32_t block_bytes;
  boost::endian::big_uint16_t packet;
  boost::endian::big_uint16_t reserved_too;
};
static_assert(sizeof(Layout) == kHeaderBytes);

}  // namespace

std::optional<Kind> kind_of(ByteView datagram) {
  if (datagram.size() < 2) return std::nullopt;
  const Kind kind{datagram[1]};
  if (kind < Kind::kMedia || kind > Kind::kRelay) return std::nullopt;
  if (datagram[0] != version_of(kind)) return std::nullopt;
  return kind;
}

std::optional<PacketHeader> read_header(ByteView datagram) {
  if (datagram.size() <= kHeaderBytes || kind_of(datagram) != Kind::kMedia) return std::nullopt;
  Layout layout;
  std::memcpy(&layout, datagram.data(), sizeof layout);
  const Shape shape{layout.block_bytes};
  if (layout.track > Track::kScan || layout.block < 0 || shape.bytes <= kTagBytes ||
      shape.bytes > kMaxBlockBytes || datagram.size() != shape.datagram()) {
    return std::nullopt;
  }
  return PacketHeader{
      {TitleId{layout.title.value()}, layout.track, layout.block}, shape, layout.packet};
}

void write_header(const PacketHeader& header, std::uint8_t* out) {
  const Layout layout{
      kMediaVersion,           Kind::kMedia,       header.block.track, 0, header.block.index,
      raw(header.block.title), header.shape.bytes, header.index,       0};
  std::memcpy(out, &layout, sizeof layout);
}

bool follows(const std::uint8_t* first, const std::uint8_t* later, std::size_t by) {
  using boost::endian::load_big_u16;
  constexpr std::size_t kIndexAt = offsetof(Layout, packet);
  return std::memcmp(first, later, kIndexAt) == 0 &&
         load_big_u16(first + kIndexAt) + by == load_big_u16(later + kIndexAt);
}

}  // namespace kvod::wire
