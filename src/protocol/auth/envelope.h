#pragma once

#include <boost/endian/arithmetic.hpp>
#include <optional>

#include "protocol/auth/token.h"
#include "protocol/wire/packet.h"

// The datagrams between a Channel and a Gate.
namespace kvod::auth {

// A node's proof to itself that a box hears what is sent to its address.
struct Cookie {
  boost::endian::big_int64_t issued_ns{0};  // by that node's clock
  boost::endian::big_uint64_t mac{0};

  bool operator==(const Cookie&) const = default;
};

struct EnvelopeHeader {
  enum class Type : std::uint8_t { kFromBox = 1, kToBox = 2, kChallenge = 3 };

  std::uint8_t version = wire::kVersion;
  wire::Kind kind = wire::Kind::kSession;
  Type type{};
  boost::endian::big_uint56_t counter{0};  // a challenge repeats the one that drew it
  boost::endian::big_uint64_t channel{0};
  boost::endian::big_uint64_t subscriber{0};
  boost::endian::big_int64_t expires{0};
  Cookie cookie;
  boost::endian::big_uint16_t terms_bytes{0};
};

// Sent in the clear but authenticated, and followed by the sealed message and its tag.
struct Envelope : EnvelopeHeader {
  std::optional<Terms> terms;  // only from a box, for the node to work out the key

  static Envelope of(Type type, const Claim& claim, std::uint64_t channel, std::uint64_t counter,
                     const Cookie& cookie);
  static std::optional<Envelope> read(ByteView datagram);  // proves nothing until `open` succeeds

  Claim claim() const;
  Bytes seal(const Key& key, ByteView message) const;
  std::optional<Bytes> open(const Key& key, ByteView datagram) const;
};

inline constexpr std::size_t kEnvelopeBytes = sizeof(EnvelopeHeader) + 16;
inline constexpr std::size_t kMaxMessage = wire::kMaxDatagram - kEnvelopeBytes;
inline constexpr std::size_t kMaxMessageWithTerms = kMaxMessage - Terms::kMostBytes;

// Accepts each counter once, in any order within the newest 64.
class ReplayWindow {
 public:
  bool accept(std::uint64_t counter);
  std::uint64_t newest() const { return newest_; }

 private:
  std::uint64_t newest_ = 0;
  std::uint64_t seen_ = 0;  // bit n stands for newest_ - n
};

}  // namespace kvod::auth
