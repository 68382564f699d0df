#include "protocol/auth/token.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/core/crowd_subscribers.h"
#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

constexpr std::uint8_t kWithoutTerms = 1;
constexpr std::uint8_t kWithTerms = 2;
constexpr std::uint8_t kSignedForACrowd = 0xFF;  // in place of the format, which billing would sign
constexpr std::uint8_t kGatewaysBit = 0x80;      // of the byte that counts the screens
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

// The terms follow it, and then the signature.
struct ClaimLayout {
  std::uint8_t format;
  boost::endian::big_uint64_t subscriber;
  boost::endian::big_int64_t expires;
};

constexpr std::size_t kShortestToken = sizeof(ClaimLayout) + sizeof(Key);

Bytes lay_out(const Claim& claim) {
  const ClaimLayout layout{claim.terms ? kWithTerms : kWithoutTerms, raw(claim.subscriber),
                           claim.expires.time_since_epoch().count()};
  Bytes bytes(layout_bytes(layout).begin(), layout_bytes(layout).end());
  if (claim.terms) std::ranges::copy(claim.terms->to_bytes(), std::back_inserter(bytes));
  return bytes;
}

}  // namespace

Terms::Right Terms::right_to(std::string_view name) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash;
  crypto_hash_sha256(hash.data(), bytes_of(name).data(), name.size());
  Right right;
  std::copy_n(hash.begin(), right.size(), right.begin());
  return right;
}

std::optional<Terms> Terms::parse(ByteView bytes) {
  if (bytes.size() % sizeof(Right) != 2 || bytes.size() > kMostBytes) return std::nullopt;
  Terms terms{.screen = bytes[0],
              .screens = static_cast<std::uint8_t>(bytes[1] & ~kGatewaysBit),
              .is_gateways = (bytes[1] & kGatewaysBit) != 0};
  if (terms.screens < 1 || terms.screens > kMostScreens) return std::nullopt;
  for (bytes = bytes.subspan(2); !bytes.empty(); bytes = bytes.subspan(sizeof(Right))) {
    std::ranges::copy(bytes.first<sizeof(Right)>(), terms.rights.emplace_back().begin());
  }
  return terms;
}

Bytes Terms::to_bytes() const {
  ensure(rights.size() <= kMostRights, "a token's rights fit a datagram");
  Bytes bytes{screen, static_cast<std::uint8_t>(is_gateways ? screens | kGatewaysBit : screens)};
  for (const Right& right : rights) std::ranges::copy(right, std::back_inserter(bytes));
  return bytes;
}

bool Claim::opens_all() const {
  return !terms || std::ranges::count(terms->rights, Terms::kBoxMark) == std::ssize(terms->rights);
}

// Only a holder of the keys file can make a crowd's tokens.
bool Claim::is_a_boxs() const {
  if (terms && terms->is_gateways) return false;
  return crowd_of(subscriber) || (terms && std::ranges::count(terms->rights, Terms::kBoxMark) > 0);
}

bool Claim::guards_film() const { return is_a_boxs() || (terms && terms->is_gateways); }

Token Token::issue(const Key& billing, const Claim& claim) {
  start_sodium();
  Token token{claim};
  Bytes bytes = lay_out(claim);
  if (crowd_of(claim.subscriber)) bytes.front() = kSignedForACrowd;
  crypto_auth_hmacsha256(token.signature.data(), bytes.data(), bytes.size(), billing.data());
  return token;
}

std::optional<Token> Token::parse(std::string_view text) {
  start_sodium();
  std::array<std::uint8_t, kShortestToken + Terms::kMostBytes> bytes;
  std::size_t size = 0;
  if (text.empty() ||
      sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), "\r\n ", &size,
                        nullptr, kBase64) != 0 ||
      size < kShortestToken) {
    return std::nullopt;
  }
  ClaimLayout layout;
  std::memcpy(&layout, bytes.data(), sizeof layout);
  Token token{{SubscriberId{layout.subscriber.value()},
               WallTime(std::chrono::seconds(layout.expires.value())),
               Terms::parse(ByteView(bytes).subspan(sizeof layout, size - kShortestToken))}};
  const bool sound = token.claim.terms ? layout.format == kWithTerms
                                       : layout.format == kWithoutTerms && size == kShortestToken;
  if (!sound) return std::nullopt;
  std::ranges::copy(ByteView(bytes).first(size).last<sizeof(Key)>(), token.signature.begin());
  return token;
}

std::string Token::to_string() const {
  Bytes bytes = lay_out(claim);
  std::ranges::copy(signature, std::back_inserter(bytes));
  std::array<char, sodium_base64_ENCODED_LEN(kShortestToken + Terms::kMostBytes, kBase64)> text;
  return sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kBase64);
}

bool Token::is_genuine(const Keys& keys) const {
  return std::ranges::any_of(keys.billing.all(), [&](const Key& billing) {
    return secrets_equal(signature, issue(billing, claim).signature);
  });
}

}  // namespace kvod::auth
