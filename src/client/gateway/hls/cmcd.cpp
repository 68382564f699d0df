#include "client/gateway/hls/cmcd.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

namespace kvod::gateway::hls {
namespace {

// A quoted string, such as a content id, may hold commas. None is needed here.
std::string without_strings(std::string_view keys) {
  std::string rest;
  bool is_quoted = false;
  for (std::size_t at = 0; at < keys.size(); ++at) {
    if (keys[at] == '"') is_quoted = !is_quoted;
    if (!is_quoted) rest += keys[at];
    if (is_quoted && keys[at] == '\\') ++at;
  }
  return rest;
}

// Version 1 has "21300". Version 2 has a list, such as "(21300;v 20100;a)", in which the picture's
// own length has no mark or the mark "v" or "av".
std::optional<Seconds> parse_length(const std::string& value) {
  for (const auto item : absl::StrSplit(value, absl::ByAnyChar("( )"), absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, ';');
    const bool is_of_picture = parts.second.empty() || parts.second == "v" || parts.second == "av";
    if (std::uint32_t ms = 0; is_of_picture && absl::SimpleAtoi(parts.first, &ms)) {
      return ms / 1000.0;
    }
  }
  return std::nullopt;
}

}  // namespace

Cmcd Cmcd::parse(std::string_view keys) {
  Cmcd cmcd;
  const std::string plain = without_strings(keys);
  for (const auto member : absl::StrSplit(plain, ',')) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(absl::StripAsciiWhitespace(member), absl::MaxSplits('=', 1));
    const auto& [key, value] = parts;
    if (key == "bl") cmcd.buffered = parse_length(value);
    if (key == "bs") cmcd.starved = value.empty() || value == "?1";
    if (key == "sta") cmcd.is_seeking = value == "k";
  }
  return cmcd;
}

}  // namespace kvod::gateway::hls
