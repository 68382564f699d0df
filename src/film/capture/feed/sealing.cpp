#include "film/capture/feed/sealing.h"

#include "protocol/auth/primitives.h"

namespace kvod::capture {
namespace {

constexpr std::size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
static_assert(kSealBytes == kNonceBytes + crypto_secretbox_MACBYTES);

}  // namespace

Bytes seal(const Key& key, ByteView plain) {
  auth::start_sodium();
  Bytes sealed(kSealBytes + plain.size());
  randombytes_buf(sealed.data(), kNonceBytes);
  crypto_secretbox_easy(&sealed[kNonceBytes], plain.data(), plain.size(), sealed.data(),
                        key.data());
  return sealed;
}

std::optional<Bytes> unseal(const Key& key, ByteView sealed) {
  auth::start_sodium();
  if (sealed.size() <= kSealBytes) return std::nullopt;
  Bytes plain(sealed.size() - kSealBytes);
  if (crypto_secretbox_open_easy(plain.data(), &sealed[kNonceBytes], sealed.size() - kNonceBytes,
                                 sealed.data(), key.data()) != 0) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace kvod::capture
