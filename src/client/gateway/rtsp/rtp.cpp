#include "client/gateway/rtsp/rtp.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cmath>

namespace kvod::gateway::rtsp {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;

constexpr std::size_t kPayloadBytes = 7 * 188;
constexpr std::uint8_t kVersion = 0x80;

struct RtpHeader {
  std::uint8_t version;
  std::uint8_t payload_type;
  big_uint16_t sequence;
  big_uint32_t timestamp;
  big_uint32_t source;
};

struct RtcpHeader {
  std::uint8_t version_and_count;
  std::uint8_t type;
  big_uint16_t words_after;
  big_uint32_t source;
};

template <typename Header>
std::string text_of(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

}  // namespace

std::uint32_t RtpStream::timestamp(Seconds clock) {
  return static_cast<std::uint32_t>(std::llround(clock * 90'000));
}

std::vector<std::string> RtpStream::pack(ByteView transport_stream, Seconds clock) {
  std::vector<std::string> packets;
  while (!transport_stream.empty()) {
    const ByteView payload =
        transport_stream.first(std::min(kPayloadBytes, transport_stream.size()));
    transport_stream = transport_stream.subspan(payload.size());
    packets.push_back(
        text_of(RtpHeader{kVersion, kPayloadType, sequence_++, timestamp(clock), source_}));
    packets.back().append(reinterpret_cast<const char*>(payload.data()), payload.size());
  }
  return packets;
}

std::string RtpStream::goodbye() const {
  // A compound packet must begin with a report, even an empty one (RFC 3550, 6.1).
  constexpr std::uint8_t kReceiverReport = 201;
  constexpr std::uint8_t kBye = 203;
  return text_of(RtcpHeader{kVersion, kReceiverReport, 1, source_}) +
         text_of(RtcpHeader{kVersion | 1, kBye, 1, source_});
}

}  // namespace kvod::gateway::rtsp
