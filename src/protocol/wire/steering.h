#pragma once

#include <boost/endian/conversion.hpp>

#include "protocol/wire/packet.h"

// Which of a node's lanes reads a box's envelopes. It goes by the subscriber, which each envelope
// has in the clear. io::steer has the kernel do the same sum.
namespace kvod::wire {

inline constexpr std::uint32_t kSubscriberAt = 18;
// Fibonacci hashing, since an operator's numbers may all end alike.
inline constexpr std::uint32_t kSteeringFactor = 0x9E3779B1;

inline std::size_t lane_of(SubscriberId subscriber, std::size_t lanes) {
  const auto folded = static_cast<std::uint32_t>(raw(subscriber) >> 32 ^ raw(subscriber));
  return (folded * kSteeringFactor >> 16) * lanes >> 16;
}

// None for what is no envelope of this version.
inline std::optional<std::size_t> lane_of(ByteView datagram, std::size_t lanes) {
  if (kind_of(datagram) != Kind::kSession || datagram.size() < kSubscriberAt + 8) {
    return std::nullopt;
  }
  return lane_of(SubscriberId{boost::endian::load_big_u64(&datagram[kSubscriberAt])}, lanes);
}

}  // namespace kvod::wire
