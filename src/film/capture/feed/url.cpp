#include "film/capture/feed/url.h"

#include <arpa/inet.h>

#include <regex>

#include "base/core/error.h"

namespace kvod::capture {

FeedUrl FeedUrl::parse(std::string_view text) {
  constexpr std::size_t kLongest = 100;
  static const std::regex kForm(
      R"((?:udp|rtp)://(?:([\d.]*)@)?([\d.]+):(\d{1,5})(?:\?localaddr=([\d.]+))?)");
  const auto refuse = [&] {
    return UsageError(
        "\"{}\" is no feed such as udp://239.1.1.1:5000, rtp://10.0.0.9@232.1.1.1:5000 or "
        "udp://239.1.1.1:5000?localaddr=10.2.0.7",
        text);
  };
  std::match_results<std::string_view::const_iterator> parts;
  if (text.size() > kLongest || !std::regex_match(text.begin(), text.end(), parts, kForm)) {
    throw refuse();
  }
  const auto ip_in = [&](std::size_t part) {
    in_addr ip{};
    if (parts.length(part) > 0 && inet_pton(AF_INET, parts.str(part).c_str(), &ip) != 1) {
      throw refuse();
    }
    return ntohl(ip.s_addr);
  };
  const int port = std::stoi(parts.str(3));
  if (port < 1 || port > UINT16_MAX) throw refuse();
  return {.is_rtp = text.starts_with("rtp"),
          .address = {ip_in(2), static_cast<std::uint16_t>(port)},
          .source = ip_in(1),
          .interface = ip_in(4)};
}

}  // namespace kvod::capture
