#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace kvod::gateway::rtsp {

// MPEG-TS in RTP (RFC 2250).
class RtpStream {
 public:
  static constexpr int kPayloadType = 33;
  static constexpr std::size_t kHeaderBytes = 12;

  explicit RtpStream(std::uint32_t source) : source_(source) {}

  static std::uint32_t timestamp(Seconds clock);
  std::uint64_t packets() const { return packets_; }
  std::uint16_t next_sequence() const { return static_cast<std::uint16_t>(packets_); }

  std::vector<std::string> pack(ByteView transport_stream, Seconds clock);
  // RTCP: what has been sent, and which moment `clock` is.
  std::string report(std::chrono::system_clock::time_point now, Seconds clock) const;
  // Follows a report, to tell the player that the film has ended.
  std::string goodbye(std::string_view reason) const;
  static bool is_receiver_report(std::string_view rtcp);  // even one that reports nothing
  // How many packets had been sent when the newest left that a player's RTCP says it has had.
  std::optional<std::uint64_t> packets_reported(std::string_view rtcp) const;

 private:
  std::uint32_t source_;
  std::uint64_t packets_ = 0;
  std::uint32_t payload_bytes_ = 0;
};

}  // namespace kvod::gateway::rtsp
