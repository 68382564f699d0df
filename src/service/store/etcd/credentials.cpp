#include "service/store/etcd/credentials.h"

#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string_view>

#include "base/core/error.h"

namespace kvod::store {
namespace {

template <typename Object, typename Free>
auto owned(Object* object, Free free) {
  ensure(object != nullptr, "OpenSSL makes its objects");
  return std::unique_ptr<Object, Free>(object, free);
}

void check(int result) { ensure(result > 0, "OpenSSL builds the store's certificate"); }

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

auto derive_key(const Key& secret) {
  constexpr std::string_view kPurpose = "kvod store tls 1";
  Key seed{};
  HMAC(EVP_sha256(), secret.data(), sizeof(Key), bytes_of(kPurpose), kPurpose.size(), seed.data(),
       nullptr);
  return owned(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
               EVP_PKEY_free);
}

void extend(X509* certificate, int kind, const std::string& value) {
  const auto extension =
      owned(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
  check(X509_add_ext(certificate, extension.get(), -1));
}

std::string alternative_names(const StoreConfig& config) {
  std::string names = "DNS:kvod-store";
  for (const Address& member : config.members) names += ",IP:" + member.host();
  return names;
}

template <typename Write>
std::string to_pem(Write write) {
  const auto buffer = owned(BIO_new(BIO_s_mem()), BIO_free);
  check(write(buffer.get()));
  char* text = nullptr;
  const auto size = BIO_get_mem_data(buffer.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

}  // namespace

// Ed25519 signs without randomness, so every machine arrives at the same bytes.
Credentials derive_credentials(const StoreConfig& config) {
  const auto key = derive_key(config.secret);
  const auto owner = owned(X509_new(), X509_free);
  X509* certificate = owner.get();

  X509_NAME* name = X509_get_subject_name(certificate);
  check(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, bytes_of("kvod-store"), -1, -1, 0));
  check(X509_set_issuer_name(certificate, name));
  check(X509_set_version(certificate, X509_VERSION_3));
  check(ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1));
  check(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19690101000000Z"));
  check(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z"));
  check(X509_set_pubkey(certificate, key.get()));
  extend(certificate, NID_basic_constraints, "critical,CA:TRUE");
  extend(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  extend(certificate, NID_subject_alt_name, alternative_names(config));
  check(X509_sign(certificate, key.get(), nullptr));

  return {.certificate_pem = to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }),
          .key_pem = to_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace kvod::store
