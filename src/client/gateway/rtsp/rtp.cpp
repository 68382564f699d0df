#include "client/gateway/rtsp/rtp.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cmath>
#include <cstring>

namespace kvod::gateway::rtsp {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;

constexpr std::size_t kPayloadBytes = 7 * 188;
constexpr std::uint8_t kVersion = 0x80;
constexpr std::uint8_t kSenderReport = 200;
constexpr std::uint8_t kReceiverReport = 201;
constexpr std::uint8_t kSourceDescription = 202;
constexpr std::uint8_t kBye = 203;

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

struct SenderReport {
  RtcpHeader header;
  big_uint32_t ntp_seconds;
  big_uint32_t ntp_fraction;
  big_uint32_t timestamp;
  big_uint32_t packets;
  big_uint32_t payload_bytes;
};

// As far as we read it (RFC 3550, 6.4.2).
struct ReceiverReport {
  RtcpHeader header;
  big_uint32_t about_source;
  big_uint32_t losses;
  big_uint16_t cycles;
  big_uint16_t highest_sequence;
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
        text_of(RtpHeader{kVersion, kPayloadType, next_sequence(), timestamp(clock), source_}));
    ++packets_;
    payload_bytes_ += payload.size();
    packets.back().append(reinterpret_cast<const char*>(payload.data()), payload.size());
  }
  return packets;
}

// Every compound packet has a report and a canonical name (RFC 3550, 6.1).
std::string RtpStream::report(std::chrono::system_clock::time_point now, Seconds clock) const {
  constexpr std::uint32_t kFrom1900To1970 = 2'208'988'800;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(now);
  const SenderReport report{
      {kVersion, kSenderReport, sizeof(SenderReport) / 4 - 1, source_},
      static_cast<std::uint32_t>(seconds.time_since_epoch().count() + kFrom1900To1970),
      static_cast<std::uint32_t>(std::ldexp(to_seconds(now - seconds), 32)),
      timestamp(clock),
      static_cast<std::uint32_t>(packets_),
      payload_bytes_};
  const std::string name_item = fmt::format("\x01\015kvod-{:08x}", source_) + '\0';
  const auto words = static_cast<std::uint16_t>(1 + name_item.size() / 4);
  return text_of(report) + text_of(RtcpHeader{kVersion | 1, kSourceDescription, words, source_}) +
         name_item;
}

std::string RtpStream::goodbye(std::string_view reason) const {
  reason = reason.substr(0, 255);
  std::string item = static_cast<char>(reason.size()) + std::string(reason);
  item.resize((item.size() + 3) / 4 * 4);
  const auto words = static_cast<std::uint16_t>(1 + item.size() / 4);
  return text_of(RtcpHeader{kVersion | 1, kBye, words, source_}) + item;
}

bool RtpStream::is_receiver_report(std::string_view rtcp) {
  return rtcp.size() >= sizeof(RtcpHeader) && static_cast<std::uint8_t>(rtcp[1]) == kReceiverReport;
}

std::optional<std::uint64_t> RtpStream::packets_reported(std::string_view rtcp) const {
  ReceiverReport report{};
  if (rtcp.size() < sizeof report) return std::nullopt;
  std::memcpy(&report, rtcp.data(), sizeof report);
  if (report.header.type != kReceiverReport || report.header.version_and_count == kVersion ||
      report.about_source != source_) {
    return std::nullopt;
  }
  // Players count the cycles from wherever they began, so only the low bits are common ground.
  const auto behind = static_cast<std::uint16_t>(packets_ - 1 - report.highest_sequence);
  return behind < packets_ ? std::optional(packets_ - behind) : std::nullopt;
}

}  // namespace kvod::gateway::rtsp
