#pragma once

#include <google/protobuf/message_lite.h>

#include "protocol/wire/packet.h"

// Protobuf messages as bytes.
namespace kvod::wire {

inline Bytes serialize(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

inline bool parse(ByteView bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

inline constexpr std::size_t kPrefixBytes = 2;

// The version, the kind and then `message`.
inline Bytes framed(Kind kind, const google::protobuf::MessageLite& message) {
  Bytes datagram(kPrefixBytes + message.ByteSizeLong());
  datagram[0] = version_of(kind);
  datagram[1] = raw(kind);
  message.SerializeWithCachedSizesToArray(datagram.data() + kPrefixBytes);
  return datagram;
}

inline bool parse_framed(ByteView datagram, google::protobuf::MessageLite& message) {
  return datagram.size() >= kPrefixBytes && parse(datagram.subspan(kPrefixBytes), message);
}

}  // namespace kvod::wire
