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

using Admission = std::array<boost::endian::big_uint64_t, 3>;

ClaimLayout lay_out(const Claim& claim) {
  return {kFormat, raw(claim.subscriber), claim.expires.time_since_epoch().count()};
}

}  // namespace

Token Token::issue(const Key& billing, Claim claim) {
  start_sodium();
  Token token{claim};
  ClaimLayout layout = lay_out(claim);
  if (crowd_of(claim.subscriber)) layout.format = kSignedForACrowd;
  crypto_auth_hmacsha256(token.signature.data(), layout_bytes(layout).data(), sizeof layout,
                         billing.data());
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
  return std::ranges::any_of(keys.billing.all(), [&](const Key& billing) {
    return secrets_equal(signature, issue(billing, claim).signature);
  });
}

std::string Tickets::issue(SubscriberId subscriber, TitleId title, std::uint64_t session) const {
  const Admission admitted{raw(subscriber), raw(title), session};
  const Macs macs = macs_of(keys_, layout_bytes(admitted));
  return {macs.begin(), macs.end()};
}

bool Tickets::verify(std::string_view ticket, SubscriberId subscriber, TitleId title,
                     std::uint64_t session) const {
  const Admission admitted{raw(subscriber), raw(title), session};
  return any_mac_holds(keys_, layout_bytes(admitted), bytes_of(ticket));
}

}  // namespace kvod::auth
