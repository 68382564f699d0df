#include "base/net/proxy_signs.h"

#include <algorithm>
#include <array>

namespace kvod::net {

// No public name lacks a dot, or ends in .localhost or .test (RFC 6761). A tunnel may have any
// port.
bool may_be_this_machine(std::string_view site, std::string_view own_ip) {
  if (site.starts_with('[')) return site.starts_with("[::1]");
  const std::string_view host = site.substr(0, site.find_first_of(":/"));
  const bool is_loopback =
      host.starts_with("127.") && host.find_first_not_of("0123456789.") == host.npos;
  return is_loopback || host == own_ip || host.find('.') == host.npos ||
         host.ends_with(".localhost") || host.ends_with(".test");
}

// Left to its defaults, nginx adds no header and rewrites Host, but it asks by HTTP/1.0.
bool was_forwarded(bool is_http_1_0, const std::function<std::string(const char*)>& header) {
  constexpr std::array kAdded{
      "Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"};
  return is_http_1_0 ||
         std::ranges::any_of(kAdded, [&](const char* name) { return !header(name).empty(); });
}

bool shows_a_proxy(bool is_http_1_0, const std::function<std::string(const char*)>& header,
                   std::string_view own_ip) {
  return was_forwarded(is_http_1_0, header) || !may_be_this_machine(header("Host"), own_ip);
}

}  // namespace kvod::net
