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

  virtual ~Gcm() = default;
  virtual Tag encrypt(const Key& key, ByteView label, ByteView plaintext, std::uint8_t* out) = 0;
  // In place. False if the tag does not match, and then `text` means nothing.
  virtual bool decrypt(const Key& key, ByteView label, std::span<std::uint8_t> text, Tag tag) = 0;
};

// OpenSSL's, for any processor.
std::unique_ptr<Gcm> make_portable_gcm();
// Over three times as fast, with 512-bit instructions that OpenSSL 3.0 does not use. Null on a
// processor that lacks them.
std::unique_ptr<Gcm> make_wide_gcm();

}  // namespace kvod::media
