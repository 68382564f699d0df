#include "protocol/auth/envelope.h"

#include <algorithm>
#include <cstring>

#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

static_assert(kEnvelopeBytes == 52 + crypto_aead_xchacha20poly1305_ietf_ABYTES);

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
  return {{.type = type,
           .counter = counter,
           .channel = channel,
           .subscriber = raw(claim.subscriber),
           .expires = claim.expires.time_since_epoch().count(),
           .cookie = cookie},
          type == Type::kFromBox ? claim.terms : std::nullopt};
}

std::optional<Envelope> Envelope::read(ByteView datagram) {
  if (datagram.size() < kEnvelopeBytes || datagram.size() > wire::kMaxDatagram ||
      wire::kind_of(datagram) != wire::Kind::kSession) {
    return std::nullopt;
  }
  EnvelopeHeader header;
  std::memcpy(&header, datagram.data(), sizeof header);
  if (header.terms_bytes == 0) return Envelope{header};
  if (header.terms_bytes > datagram.size() - kEnvelopeBytes) return std::nullopt;
  std::optional<Terms> terms = Terms::parse(datagram.subspan(sizeof header, header.terms_bytes));
  if (!terms) return std::nullopt;
  return Envelope{header, std::move(terms)};
}

Claim Envelope::claim() const {
  return {SubscriberId{subscriber.value()}, WallTime(std::chrono::seconds(expires.value())), terms};
}

Bytes Envelope::seal(const Key& key, ByteView message) const {
  const Bytes its_terms = terms ? terms->to_bytes() : Bytes();
  ensure(its_terms.size() + message.size() <= kMaxMessage, "a session message fits one datagram");
  EnvelopeHeader header = *this;
  header.terms_bytes = its_terms.size();
  const std::size_t clear = sizeof header + its_terms.size();
  Bytes datagram(kEnvelopeBytes + its_terms.size() + message.size());
  std::ranges::copy(its_terms, std::ranges::copy(layout_bytes(header), datagram.begin()).out);
  crypto_aead_xchacha20poly1305_ietf_encrypt(datagram.data() + clear, nullptr, message.data(),
                                             message.size(), datagram.data(), clear, nullptr,
                                             layout_bytes(Nonce(*this)).data(), key.data());
  return datagram;
}

std::optional<Bytes> Envelope::open(const Key& key, ByteView datagram) const {
  Bytes message(datagram.size() - kEnvelopeBytes - terms_bytes);
  const std::size_t clear = sizeof(EnvelopeHeader) + terms_bytes;
  const ByteView sealed = datagram.subspan(clear);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          message.data(), nullptr, nullptr, sealed.data(), sealed.size(), datagram.data(), clear,
          layout_bytes(Nonce(*this)).data(), key.data()) != 0) {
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
