#include "film/media/seal.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/core/error.h"
#include "film/media/gcm.h"

namespace kvod::media {
namespace {

Gcm& cipher() {
  thread_local const std::unique_ptr<Gcm> fastest = [] {
    std::unique_ptr<Gcm> wide = make_wide_gcm();
    return wide ? std::move(wide) : make_portable_gcm();
  }();
  return *fastest;
}

// The nonce is the first twelve bytes, which differ for every block under one title's key.
std::array<std::uint8_t, 13> label_of(wire::BlockName name) {
  std::array<std::uint8_t, 13> label{};
  label[0] = raw(name.track);
  boost::endian::store_big_s32(&label[1], name.index);
  boost::endian::store_big_u64(&label[5], raw(name.title));
  return label;
}

}  // namespace

// Seals at the front of the block, then moves the packets apart, last first, while it is in cache.
wire::BlockRef seal(const Key& key, wire::BlockName name, ByteView plaintext) {
  const std::size_t bytes = plaintext.size();
  ensure(bytes <= kMaxPlaintextBytes, "a block fits the wire");
  const wire::Shape shape{static_cast<std::uint32_t>(bytes + wire::kTagBytes)};
  auto block = std::make_shared<wire::Block>(wire::Block::Blank(), name, shape);
  const std::size_t payload = shape.payload();
  const std::span<std::uint8_t> sealed = block->datagrams().first(block->count() * payload);

  const Gcm::Tag tag = cipher().encrypt(key, label_of(name), plaintext, sealed.data());
  std::ranges::copy(tag, &sealed[bytes]);
  std::ranges::fill(sealed.subspan(shape.bytes), 0);
  for (std::size_t slot = block->count(); slot-- > 0;) {
    std::memmove(block->payload(slot).data(), &sealed[slot * payload], payload);
    block->write_header(slot);
  }
  return block;
}

bool unseal(const Key& key, const wire::Block& block, Bytes& plaintext) {
  const wire::Shape& shape = block.shape();
  if (shape.bytes < wire::kTagBytes || block.first() != 0 || block.count() != shape.packets()) {
    return false;
  }
  const std::size_t payload = shape.payload();
  plaintext.resize(block.count() * payload);
  for (std::size_t slot = 0; slot < block.count(); ++slot) {
    std::copy_n(block.payload(slot).begin(), payload, &plaintext[slot * payload]);
  }
  Gcm::Tag tag;
  std::copy_n(&plaintext[shape.bytes - tag.size()], tag.size(), tag.begin());
  plaintext.resize(shape.bytes - tag.size());
  return cipher().decrypt(key, label_of(block.name()), plaintext, tag);
}

}  // namespace kvod::media
