#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"

// The parts of RTSP 1.0 (RFC 2326) that a player of stored film uses.
namespace kvod::gateway::rtsp {

inline constexpr std::size_t kMaxRequestBytes = 8192;

struct Request {
  std::string method;
  std::string target;
  std::string version;
  std::uint32_t sequence = 0;
  std::size_t body_bytes = 0;
  std::map<std::string, std::string> headers;  // by lower-case name
  std::string body;

  static std::optional<Request> parse(std::string_view head);
  std::optional<std::string> header(const std::string& name) const;
};

struct Status {
  int code;
  std::string_view reason;
};
inline constexpr Status kOk{200, "OK"};
inline constexpr Status kBadRequest{400, "Bad Request"};
inline constexpr Status kForbidden{403, "Forbidden"};
inline constexpr Status kNotFound{404, "Not Found"};
inline constexpr Status kParameterNotUnderstood{451, "Parameter Not Understood"};
inline constexpr Status kNotEnoughBandwidth{453, "Not Enough Bandwidth"};
inline constexpr Status kSessionNotFound{454, "Session Not Found"};
inline constexpr Status kNotValidInThisState{455, "Method Not Valid in This State"};
inline constexpr Status kInvalidRange{457, "Invalid Range"};
inline constexpr Status kUnsupportedTransport{461, "Unsupported Transport"};
inline constexpr Status kNotImplemented{501, "Not Implemented"};
inline constexpr Status kUnavailable{503, "Service Unavailable"};
inline constexpr Status kVersionNotSupported{505, "RTSP Version not supported"};
inline constexpr Status kOptionNotSupported{551, "Option not supported"};

struct Response {
  Status status = kOk;
  std::vector<std::pair<std::string, std::string>> headers;
  std::string body;

  static Response refusal(Status status, std::string why) {
    return {status, {{"Content-Type", "text/plain"}}, std::move(why)};
  }
  std::string to_string(std::uint32_t sequence) const;
};

struct Transport {
  bool interleaved = false;  // on the control connection; otherwise UDP
  std::uint16_t rtp = 0;     // the player's port, or the channel
  std::uint16_t rtcp = 0;
  std::string raw;  // if it wants bare MPEG-TS over UDP, its name for that

  // The first unicast one that the player offers and may have.
  static std::optional<Transport> parse(std::string_view header, bool allows_udp = true);
  bool operator==(const Transport&) const = default;
};

struct Range {
  std::optional<Seconds> from;  // none: from where it is

  static std::optional<Range> parse(std::string_view header);
};

// The speed on offer that is nearest to a Scale header's: 1, or that of a scan.
std::optional<int> parse_scale(std::string_view header);

}  // namespace kvod::gateway::rtsp
