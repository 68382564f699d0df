#include "base/tls/credentials.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string_view>

#include "base/core/error.h"

namespace kvod::tls {
namespace {

template <typename Object, typename Free>
auto owned(Object* object, Free free) {
  ensure(object != nullptr, "OpenSSL makes its objects");
  return std::unique_ptr<Object, Free>(object, free);
}

void check(int result) { ensure(result > 0, "OpenSSL builds a certificate"); }

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

auto derive_key(const Key& secret) {
  // Frozen. It shuts out the programs that know of no level, and the level fences all later ones.
  constexpr std::string_view kPurpose = "kvod tls 6";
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

std::string alternative_names(const std::vector<Address>& hosts) {
  std::string names = "DNS:kvod";
  for (const Address& host : hosts) names += ",IP:" + host.host();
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

struct Party {
  EVP_PKEY* key;
  std::string name;
};

// Named after its key, so that the authorities of two keys are never taken for each other.
Party authority_of(EVP_PKEY* key) {
  Key public_key{};
  std::size_t size = public_key.size();
  check(EVP_PKEY_get_raw_public_key(key, public_key.data(), &size));
  return {key, fmt::format("kvod {:02x}", fmt::join(std::span(public_key).first(8), ""))};
}

void set_name(X509_NAME* name, const Party& party) {
  check(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, bytes_of(party.name), -1, -1, 0));
}

using Extensions = std::vector<std::pair<int, std::string>>;

// Ed25519 signs without randomness, so every machine arrives at the same bytes.
std::string certify(const Party& subject, const Party& issuer, const Extensions& extensions) {
  const auto owner = owned(X509_new(), X509_free);
  X509* certificate = owner.get();
  set_name(X509_get_subject_name(certificate), subject);
  set_name(X509_get_issuer_name(certificate), issuer);
  check(X509_set_version(certificate, X509_VERSION_3));
  check(ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1));
  check(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19690101000000Z"));
  check(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z"));
  check(X509_set_pubkey(certificate, subject.key));
  for (const auto& [kind, value] : extensions) extend(certificate, kind, value);
  check(X509_sign(certificate, issuer.key, nullptr));
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

auto reader_of(const std::string& pem) {
  return owned(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
}

}  // namespace

Credentials derive_credentials(const KeyRing& secret, const std::vector<Address>& hosts) {
  const Extensions of_authority{{NID_basic_constraints, "critical,CA:TRUE"}};
  const auto key = derive_key(secret.current);
  const Party authority = authority_of(key.get());
  std::string chain = certify({key.get(), "kvod node"}, authority,
                              {{NID_ext_key_usage, "serverAuth,clientAuth"},
                               {NID_subject_alt_name, alternative_names(hosts)}});
  if (secret.previous) {
    const auto previous_key = derive_key(*secret.previous);
    const Party previous = authority_of(previous_key.get());
    chain += certify(authority, previous, of_authority) + certify(previous, previous, of_authority);
  }
  return {.certificate_pem = chain + certify(authority, authority, of_authority),
          .key_pem = to_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

void use_credentials(SSL_CTX* context, const Credentials& credentials) {
  const auto certificates = reader_of(credentials.certificate_pem);
  bool first = true;
  while (BIO_eof(certificates.get()) == 0) {
    const auto next =
        owned(PEM_read_bio_X509(certificates.get(), nullptr, nullptr, nullptr), X509_free);
    if (std::exchange(first, false)) {
      check(SSL_CTX_use_certificate(context, next.get()));
    } else {
      check(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), next.get()));
      // A peer trusts only the roots that it has itself, and parsing one is dear.
      if (X509_self_signed(next.get(), 0) == 1) continue;
      check(static_cast<int>(SSL_CTX_add1_chain_cert(context, next.get())));
    }
  }
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  const auto key = owned(
      PEM_read_bio_PrivateKey(reader_of(credentials.key_pem).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  check(SSL_CTX_use_PrivateKey(context, key.get()));
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
}

}  // namespace kvod::tls
