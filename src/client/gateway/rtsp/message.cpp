#include "client/gateway/rtsp/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "client/box/box.h"
#include "client/gateway/reason_phrase.h"
#include "client/settop/remote.h"

namespace kvod::gateway::rtsp {
namespace {

using Pair = std::pair<std::string, std::string>;

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts =
      absl::StrSplit(std::string(text), separator, absl::SkipWhitespace());
  for (std::string& part : parts) absl::StripAsciiWhitespace(&part);
  return parts;
}

Pair split_once(const std::string& text, char separator) {
  Pair pair = absl::StrSplit(text, absl::MaxSplits(separator, 1));
  absl::StripAsciiWhitespace(&pair.first);
  absl::StripAsciiWhitespace(&pair.second);
  return pair;
}

// From "4-5", or from "4" alone.
std::optional<Transport> with_pair(bool interleaved, const std::string& text) {
  const auto [first, second] = split_once(text, '-');
  std::uint32_t rtp = 0;
  if (!absl::SimpleAtoi(first, &rtp)) return std::nullopt;
  std::uint32_t rtcp = rtp + 1;
  if (!second.empty() && !absl::SimpleAtoi(second, &rtcp)) return std::nullopt;
  if (std::max(rtp, rtcp) > (interleaved ? 0xFFU : 0xFFFFU)) return std::nullopt;
  return Transport{interleaved, static_cast<std::uint16_t>(rtp), static_cast<std::uint16_t>(rtcp)};
}

std::optional<Transport> parse_offer(const std::string& offer) {
  const std::vector<std::string> parts = split(offer, ';');
  if (parts.empty()) return std::nullopt;
  std::map<std::string, std::string> options;
  for (const std::string& part : parts) options.insert(split_once(part, '='));
  if (options.contains("multicast")) return std::nullopt;
  if (parts[0] == "RTP/AVP/TCP") {
    return with_pair(true, options.try_emplace("interleaved", "0").first->second);
  }
  if (parts[0] == "RTP/AVP" || parts[0] == "RTP/AVP/UDP") {
    return with_pair(false, options["client_port"]);
  }
  if (parts[0] != "MP2T/H2221/UDP" && parts[0] != "RAW/RAW/UDP") return std::nullopt;
  auto transport = with_pair(false, options["client_port"]);
  if (transport) transport->raw = parts[0];
  return transport;
}

}  // namespace

// As in HTTP, a header may go on over an indented line, and one that is repeated is a list.
std::optional<Request> Request::parse(std::string_view head) {
  const std::vector<std::string> lines = split(
      absl::StrReplaceAll(std::string(head), {{"\r", ""}, {"\n ", " "}, {"\n\t", " "}}), '\n');
  if (lines.empty()) return std::nullopt;
  const std::vector<std::string> words = split(lines[0], ' ');
  if (words.size() != 3 || !words[2].starts_with("RTSP/")) return std::nullopt;

  Request request{words[0], words[1], words[2]};
  for (const std::string& line : std::span(lines).subspan(1)) {
    const auto [name, value] = split_once(line, ':');
    std::string& list = request.headers[absl::AsciiStrToLower(name)];
    if (list != value) list += list.empty() ? value : "," + value;
  }
  if (!absl::SimpleAtoi(request.header("cseq").value_or(""), &request.sequence) ||
      !absl::SimpleAtoi(request.header("content-length").value_or("0"), &request.body_bytes) ||
      request.body_bytes > kMaxRequestBytes) {
    return std::nullopt;
  }
  return request;
}

std::optional<std::string> Request::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::nullopt : std::optional(found->second);
}

std::string Response::to_string(std::uint32_t sequence) const {
  std::string text =
      fmt::format("RTSP/1.0 {} {}\r\nCSeq: {}\r\nServer: kvod\r\n", status.code,
                  reason_phrase(status.reason, status.code == kOk.code ? "" : body), sequence);
  for (const auto& [name, value] : headers) text += fmt::format("{}: {}\r\n", name, value);
  if (!body.empty()) text += fmt::format("Content-Length: {}\r\n", body.size());
  return text + "\r\n" + body;
}

std::optional<Transport> Transport::parse(std::string_view header, bool allows_udp) {
  for (const std::string& offer : split(header, ',')) {
    const auto transport = parse_offer(offer);
    if (transport && (transport->interleaved || allows_udp)) return transport;
  }
  return std::nullopt;
}

std::optional<Range> Range::parse(std::string_view header) {
  const auto [unit, span] = split_once(std::string(header), '=');
  if (unit != "npt" || span.find('-') == span.npos) return std::nullopt;
  const std::string from = split_once(span, '-').first;
  if (from.empty() || from == "now") return Range{};
  const auto position = settop::parse_clock(from);
  return position ? std::optional(Range{position}) : std::nullopt;
}

std::optional<int> parse_scale(std::string_view header) {
  double scale = 0;
  if (!absl::SimpleAtod(std::string(header), &scale) || std::isnan(scale) || scale == 0) {
    return std::nullopt;
  }
  const double speed = std::min<double>(std::round(std::abs(scale)), box::kMaxScanSpeed);
  return static_cast<int>(scale > 0 ? std::max(speed, 1.0)
                                    : -std::max<double>(speed, box::kMinScanSpeed));
}

}  // namespace kvod::gateway::rtsp
