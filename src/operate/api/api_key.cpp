#include "operate/api/api_key.h"

#include <fmt/format.h>
#include <sodium.h>

#include "base/core/error.h"

namespace kvod::api {

std::string ApiKey::draw_secret() {
  ensure(sodium_init() >= 0, "libsodium starts");
  std::array<std::uint8_t, 32> bytes;
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("kvod_{:02x}", fmt::join(bytes, ""));
}

std::string ApiKey::hash_of(std::string_view secret) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash;
  crypto_hash_sha256(hash.data(), reinterpret_cast<const std::uint8_t*>(secret.data()),
                     secret.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

}  // namespace kvod::api
