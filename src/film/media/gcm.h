#pragma once

#include <array>
#include <memory>

#include "base/core/bytes.h"
#include "base/core/title.h"

namespace kvod::media {

// AES-256-GCM, for one thread. A label is the associated data, and its first twelve bytes are the
// nonce.
class Gcm {
 public:
  using Tag = std::array<std::uint8_t, 16>;

  enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

  virtual ~Gcm() = default;
  virtual void begin(Direction direction, const Key& key, ByteView label) = 0;
  // The text may come in pieces of any length.
  virtual void transform(ByteView in, std::uint8_t* out) = 0;
  virtual Tag end_encrypting() = 0;
  // False if the tag does not match, and then the plaintext means nothing.
  virtual bool end_decrypting(Tag tag) = 0;
};

// OpenSSL's, for any processor.
std::unique_ptr<Gcm> make_portable_gcm();
// Over three times as fast, with 512-bit instructions that OpenSSL 3.0 does not use. Null on a
// processor that lacks them.
std::unique_ptr<Gcm> make_wide_gcm();

}  // namespace kvod::media
