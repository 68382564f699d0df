#include "protocol/auth/envelope.h"

#include <cstring>

#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

static_assert(kEnvelopeBytes == 50 + crypto_aead_xchacha20poly1305_ietf_ABYTES);

// A box counts across all its nodes. Nodes count apart, so there the cookie keeps nonces distinct.
struct Nonce {
  Envelope::Type type;
  boost::endian::big_uint56_t counter;
  boost::endian::big_uint64_t channel;
  boost::endian::big_uint64_t cookie;

  explicit Nonce(const Envelope& envelope)
      : type(envelope.type),
        counter(envelope.counter),
        channel(envelope.channel),
        cookie(envelope.cookie.mac) {}
};
static_assert(sizeof(Nonce) == crypto_aead_xchacha20poly1305_ietf_NPUBBYTES);

}  // namespace

Envelope Envelope::of(Type type, const Claim& claim, std::uint64_t channel, std::uint64_t counter,
                      const Cookie& cookie) {
  return {.type = type,
          .counter = counter,
          .channel = channel,
          .subscriber = raw(claim.subscriber),
          .expires = claim.expires.time_since_epoch().count(),
          .cookie = cookie};
}

std::optional<Envelope> Envelope::read(ByteView datagram) {
  if (datagram.size() < kEnvelopeBytes || datagram.size() > wire::kMaxDatagram ||
      wire::kind_of(datagram) != wire::Kind::kSession) {
    return std::nullopt;
  }
  Envelope envelope;
  std::memcpy(&envelope, datagram.data(), sizeof envelope);
  return envelope;
}

Claim Envelope::claim() const {
  return {SubscriberId{subscriber.value()}, WallTime(std::chrono::seconds(expires.value()))};
}

Bytes Envelope::seal(const Key& key, ByteView message) const {
  ensure(message.size() <= kMaxMessage, "a session message fits one datagram");
  Bytes datagram(kEnvelopeBytes + message.size());
  std::memcpy(datagram.data(), this, sizeof *this);
  crypto_aead_xchacha20poly1305_ietf_encrypt(
      datagram.data() + sizeof *this, nullptr, message.data(), message.size(), datagram.data(),
      sizeof *this, nullptr, layout_bytes(Nonce(*this)).data(), key.data());
  return datagram;
}

std::optional<Bytes> Envelope::open(const Key& key, ByteView datagram) const {
  Bytes message(datagram.size() - kEnvelopeBytes);
  const ByteView sealed = datagram.subspan(sizeof *this);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          message.data(), nullptr, nullptr, sealed.data(), sealed.size(), datagram.data(),
          sizeof *this, layout_bytes(Nonce(*this)).data(), key.data()) != 0) {
    return std::nullopt;
  }
  return message;
}

bool ReplayWindow::accept(std::uint64_t counter) {
  constexpr std::uint64_t kWidth = 64;
  if (counter > newest_) {
    seen_ = counter - newest_ < kWidth ? seen_ << (counter - newest_) : 0;
    newest_ = counter;
  }
  const std::uint64_t age = newest_ - counter;
  if (age >= kWidth || (seen_ >> age & 1) != 0) return false;
  seen_ |= std::uint64_t{1} << age;
  return true;
}

}  // namespace kvod::auth
