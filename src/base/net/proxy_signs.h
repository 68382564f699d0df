#pragma once

#include <functional>
#include <string>
#include <string_view>

// A proxy on a node's own machine has a local address, though its clients may be anywhere. See
// journal/behind-a-proxy.md.
namespace kvod::net {

// `site` is a host, with any port and path after it. `own_ip` is the node's.
bool may_be_this_machine(std::string_view site, std::string_view own_ip);

// `header` gives the value of one of the request's, or nothing.
bool was_forwarded(bool is_http_1_0, const std::function<std::string(const char*)>& header);
// The same, or the request names another machine.
bool shows_a_proxy(bool is_http_1_0, const std::function<std::string(const char*)>& header,
                   std::string_view own_ip);

}  // namespace kvod::net
