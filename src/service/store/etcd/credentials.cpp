#include "service/store/etcd/credentials.h"

#include <fmt/core.h>
#include <openssl/hmac.h>

namespace kvod::store {
namespace {

Key key_of_group(const Key& secret, std::uint32_t group) {
  if (group == 0) return secret;  // as in a store that has never had another
  const std::string purpose = fmt::format("kvod store group {}", group);
  Key key{};
  HMAC(EVP_sha256(), secret.data(), sizeof(Key),
       reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), key.data(), nullptr);
  return key;
}

}  // namespace

tls::Credentials credentials_of(const StoreConfig& config) {
  KeyRing secret{key_of_group(config.secret.current, config.group)};
  if (config.secret.previous) secret.previous = key_of_group(*config.secret.previous, config.group);
  return tls::derive_credentials(secret, config.members);
}

}  // namespace kvod::store
