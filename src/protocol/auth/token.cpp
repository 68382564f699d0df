#include "protocol/auth/token.h"

#include <boost/endian/arithmetic.hpp>

#include "base/core/crowd_subscribers.h"
#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::uint8_t kSignedForACrowd = 0xFF;  // in place of the format, which billing would sign
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

struct ClaimLayout {
  std::uint8_t format;
  boost::endian::big_uint64_t subscriber;
  boost::endian::big_int64_t expires;
};

struct TokenLayout {
  ClaimLayout claim;
  Key signature;
};

ClaimLayout lay_out(const Claim& claim) {
  return {kFormat, raw(claim.subscriber), claim.expires.time_since_epoch().count()};
}

}  // namespace

Token Token::issue(const Keys& keys, Claim claim) {
  start_sodium();
  Token token{claim};
  ClaimLayout layout = lay_out(claim);
  if (crowd_of(claim.subscriber)) layout.format = kSignedForACrowd;
  crypto_auth_hmacsha256(token.signature.data(), layout_bytes(layout).data(), sizeof layout,
                         keys.billing.data());
  return token;
}

std::optional<Token> Token::parse(std::string_view text) {
  start_sodium();
  TokenLayout layout;
  std::size_t size = 0;
  if (text.empty() ||
      sodium_base642bin(reinterpret_cast<std::uint8_t*>(&layout), sizeof layout, text.data(),
                        text.size(), "\r\n ", &size, nullptr, kBase64) != 0 ||
      size != sizeof layout || layout.claim.format != kFormat) {
    return std::nullopt;
  }
  return Token{{SubscriberId{layout.claim.subscriber.value()},
                WallTime(std::chrono::seconds(layout.claim.expires.value()))},
               layout.signature};
}

std::string Token::to_string() const {
  const TokenLayout layout{lay_out(claim), signature};
  std::array<char, sodium_base64_ENCODED_LEN(sizeof layout, kBase64)> text;
  return sodium_bin2base64(text.data(), text.size(), layout_bytes(layout).data(), sizeof layout,
                           kBase64);
}

bool Token::is_genuine(const Keys& keys) const {
  return secrets_equal(signature, issue(keys, claim).signature);
}

std::string Tickets::issue(SubscriberId subscriber, TitleId title, std::uint64_t session) const {
  const std::array<boost::endian::big_uint64_t, 3> admitted{raw(subscriber), raw(title), session};
  const auto mac = keyed_hash<16>(key_, layout_bytes(admitted));
  return {mac.begin(), mac.end()};
}

bool Tickets::verify(std::string_view ticket, SubscriberId subscriber, TitleId title,
                     std::uint64_t session) const {
  return secrets_equal(bytes_of(ticket), bytes_of(issue(subscriber, title, session)));
}

}  // namespace kvod::auth
