#include "media/seal.h"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "core/error.h"

namespace kvod::media {
namespace {

enum class Direction { kOpen = 0, kSeal = 1 };
using Tag = std::array<std::uint8_t, wire::kTagBytes>;

// This thread's cipher, keyed and ready for the first byte of the named block.
EVP_CIPHER_CTX* begin(Direction direction, const Key& key, wire::BlockName name) {
  using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;
  thread_local const Context context = [] {
    Context made(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    ensure(EVP_CipherInit_ex2(made.get(), EVP_aes_256_gcm(), nullptr, nullptr, 1, nullptr) == 1,
           "OpenSSL has AES-256-GCM");
    return made;
  }();

  // The nonce is the first twelve bytes, which differ for every block under one title's key.
  std::array<std::uint8_t, 13> label{};
  label[0] = raw(name.track);
  boost::endian::store_big_s32(&label[1], name.index);
  boost::endian::store_big_u64(&label[5], raw(name.title));
  int written = 0;
  ensure(EVP_CipherInit_ex2(context.get(), nullptr, key.data(), label.data(), raw(direction),
                            nullptr) == 1 &&
             EVP_CipherUpdate(context.get(), nullptr, &written, label.data(), label.size()) == 1,
         "the cipher takes its key");
  return context.get();
}

// One call for the whole block saves about what the copy to or from its packets costs.
void transform(EVP_CIPHER_CTX* cipher, ByteView in, std::uint8_t* out) {
  int written = 0;
  ensure(EVP_CipherUpdate(cipher, out, &written, in.data(), static_cast<int>(in.size())) == 1,
         "the cipher takes its input");
}

bool finish(EVP_CIPHER_CTX* cipher) {
  Tag unused;
  int written = 0;
  return EVP_CipherFinal_ex(cipher, unused.data(), &written) == 1;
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

  EVP_CIPHER_CTX* cipher = begin(Direction::kSeal, key, name);
  transform(cipher, plaintext, sealed.data());
  ensure(finish(cipher) && EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, wire::kTagBytes,
                                               &sealed[bytes]) == 1,
         "the cipher gives its tag");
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
  Tag tag;
  std::copy_n(&plaintext[shape.bytes - tag.size()], tag.size(), tag.begin());
  plaintext.resize(shape.bytes - tag.size());

  EVP_CIPHER_CTX* cipher = begin(Direction::kOpen, key, block.name());
  transform(cipher, plaintext, plaintext.data());
  return EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, tag.size(), tag.data()) == 1 &&
         finish(cipher);
}

}  // namespace kvod::media
