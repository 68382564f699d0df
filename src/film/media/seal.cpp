#include "film/media/seal.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/core/error.h"
#include "base/core/prefetch.h"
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

// A block is seldom in the cache. Asking for a packet a little before its turn lets the cipher hide
// the wait for memory.
void prefetch_beyond(const wire::Block& block, std::size_t slot) {
  constexpr std::size_t kAhead = 3;
  if (slot + kAhead >= block.count()) return;
  const ByteView datagram = block.datagram(slot + kAhead);
  prefetch(datagram.data(), datagram.size());
}

Key key_of_block(const Key& key, const std::optional<Salt>& salt) {
  if (!salt) return key;
  Key own;
  ensure(HMAC(EVP_sha256(), key.data(), key.size(), salt->data(), salt->size(), own.data(),
              nullptr) != nullptr,
         "a key can be derived");
  return own;
}

// Bytes of the payloads, which may lie across two packets.
template <typename Array>
Array read_at(const wire::Block& block, std::size_t at) {
  const std::size_t payload = block.shape().payload();
  Array bytes;
  for (std::uint8_t& byte : bytes) {
    byte = block.payload(at / payload)[at % payload];
    ++at;
  }
  return bytes;
}

}  // namespace

Salt draw_salt() {
  Salt salt;
  ensure(RAND_bytes(salt.data(), salt.size()) == 1, "the system has randomness");
  return salt;
}

wire::BlockRef seal(const Key& key, wire::BlockName name, ByteView plaintext,
                    const std::optional<Salt>& salt) {
  Sealer sealer(key, name, plaintext.size(), salt);
  sealer.add(plaintext);
  return std::move(sealer).finish();
}

Sealer::Sealer(const Key& key, wire::BlockName name, std::size_t plaintext_bytes,
               const std::optional<Salt>& salt)
    : plaintext_left_(plaintext_bytes), salt_(salt) {
  const std::size_t bytes = plaintext_bytes + (salt ? salt->size() : 0);
  ensure(bytes <= kMaxPlaintextBytes, "a block fits the wire");
  const wire::Shape shape{static_cast<std::uint32_t>(bytes + wire::kTagBytes)};
  block_ = std::make_shared<wire::Block>(wire::Block::Blank(), name, shape);
  cipher().begin(Gcm::Direction::kEncrypt, key_of_block(key, salt), label_of(name));
}

void Sealer::add(ByteView plaintext) {
  ensure(plaintext.size() <= plaintext_left_, "a plaintext is no longer than was said");
  plaintext_left_ -= plaintext.size();
  Gcm& gcm = cipher();
  while (!plaintext.empty()) {
    const std::span room = take_room(plaintext.size());
    gcm.transform(plaintext.first(room.size()), room.data());
    plaintext = plaintext.subspan(room.size());
  }
}

wire::BlockRef Sealer::finish() && {
  ensure(plaintext_left_ == 0, "a plaintext is as long as was said");
  for (const std::uint8_t byte : cipher().end_encrypting()) take_room(1).front() = byte;
  if (salt_) {
    for (const std::uint8_t byte : *salt_) take_room(1).front() = byte;
  }
  while (!room_.empty() || next_slot_ < block_->count()) {
    std::ranges::fill(take_room(wire::kMaxPayload), 0);
  }
  return std::move(block_);
}

// The next bytes of the payloads, within one packet.
std::span<std::uint8_t> Sealer::take_room(std::size_t most) {
  if (room_.empty()) {
    prefetch_beyond(*block_, next_slot_);
    block_->write_header(next_slot_);
    room_ = block_->payload(next_slot_++);
  }
  const std::span taken = room_.first(std::min(most, room_.size()));
  room_ = room_.subspan(taken.size());
  return taken;
}

bool unseal(const Key& key, const wire::Block& block, Bytes& plaintext, Sealing sealing) {
  const wire::Shape& shape = block.shape();
  const std::size_t trailer = wire::kTagBytes + (sealing == Sealing::kSalted ? sizeof(Salt) : 0);
  if (shape.bytes < trailer || block.first() != 0 || block.count() != shape.packets()) {
    return false;
  }
  const std::size_t payload = shape.payload();
  const std::size_t bytes = shape.bytes - trailer;
  plaintext.resize(bytes);
  std::optional<Salt> salt;
  if (sealing == Sealing::kSalted) salt = read_at<Salt>(block, bytes + wire::kTagBytes);
  Gcm& gcm = cipher();
  gcm.begin(Gcm::Direction::kDecrypt, key_of_block(key, salt), label_of(block.name()));
  for (std::size_t slot = 0, at = 0; at < bytes; ++slot, at += payload) {
    prefetch_beyond(block, slot);
    gcm.transform(block.payload(slot).first(std::min(payload, bytes - at)), &plaintext[at]);
  }
  return gcm.end_decrypting(read_at<Gcm::Tag>(block, bytes));
}

}  // namespace kvod::media
