#include "client/gateway/web/approach.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/net/proxy_signs.h"

namespace kvod::gateway::web {
namespace {

std::string trimmed(const std::string& text) {
  return std::string(
      absl::StripPrefix(absl::StripSuffix(absl::StripAsciiWhitespace(text), "\""), "\""));
}

// The items of a header that each proxy adds to, from the player's end on.
std::vector<std::string> items_of(const RequestHead& request, const std::string& header) {
  std::vector<std::string> items;
  for (auto [line, end] = request.equal_range(header); line != end; ++line) {
    const std::string text(line->value());
    for (const auto item : absl::StrSplit(text, absl::ByAnyChar(",;"), absl::SkipWhitespace())) {
      items.push_back(trimmed(std::string(item)));
    }
  }
  return items;
}

// What proxies say of `fact`, by X-Forwarded-FACT and then by RFC 7239.
std::vector<std::string> forwarded(const RequestHead& request, const std::string& fact) {
  std::vector<std::string> said = items_of(request, "X-Forwarded-" + fact);
  for (const std::string& item : items_of(request, "Forwarded")) {
    if (absl::AsciiStrToLower(item).starts_with(fact + '=')) {
      said.push_back(trimmed(item.substr(fact.size() + 1)));
    }
  }
  return said;
}

bool is_secure_scheme(const std::string& scheme) {
  const std::string lower = absl::AsciiStrToLower(scheme);
  return lower == "https" || lower == "wss";
}

bool may_be_proxied(const RequestHead& request, const cluster::Node& gateway) {
  constexpr std::string_view kPlain = "http://";
  const std::string_view url = gateway.public_url;
  const std::string own_ip = gateway.address.host();
  const auto header = [&](const char* name) { return std::string(request[name]); };
  return net::shows_a_proxy(request.version() < 11, header, own_ip) ||
         (url.starts_with(kPlain) && !net::may_be_this_machine(url.substr(kPlain.size()), own_ip));
}

}  // namespace

Exposure exposure_of(const RequestHead& request, LastHop hop, const cluster::Node& gateway) {
  if (hop == LastHop::kClear) return Exposure::kOnLastHop;
  const std::vector<std::string> schemes = forwarded(request, "proto");
  const bool is_private = schemes.empty()
                              ? hop == LastHop::kEncrypted || !may_be_proxied(request, gateway)
                              : std::ranges::all_of(schemes, is_secure_scheme);
  return is_private ? Exposure::kNone : Exposure::kBeforeProxy;
}

bool is_direct(const RequestHead& request, LastHop hop, const cluster::Node& gateway) {
  const std::string_view host = request["Host"];
  const std::size_t colon = host.rfind(':');
  const std::string_view usual_port = hop == LastHop::kEncrypted ? "443" : "80";
  const bool names_port = colon != std::string_view::npos && !host.ends_with(']');
  const std::string_view port = names_port ? host.substr(colon + 1) : usual_port;
  const auto header = [&](const char* name) { return std::string(request[name]); };
  return port == std::to_string(gateway.second_address().port) &&
         !net::was_forwarded(request.version() < 11, header) &&
         !request["User-Agent"].starts_with("Mozilla/");
}

bool may_be_balanced(const RequestHead& request, const cluster::Node& gateway) {
  const auto header = [&](const char* name) { return std::string(request[name]); };
  return !gateway.public_url.empty() || net::was_forwarded(request.version() < 11, header);
}

// Whoever sends false headers misleads only himself, since no answer with a URL may be cached.
std::string site_of(const RequestHead& request, LastHop hop, const cluster::Node& gateway) {
  if (!gateway.public_url.empty()) return gateway.public_url;
  const auto first = [&](const std::string& fact, std::string_view otherwise) {
    const std::vector<std::string> said = forwarded(request, fact);
    return said.empty() ? std::string(otherwise) : said.front();
  };
  const bool has_tls = is_secure_scheme(first("proto", hop == LastHop::kEncrypted ? "https" : ""));
  return (has_tls ? "https://" : "http://") + first("host", request["Host"]) +
         std::string(absl::StripSuffix(first("prefix", ""), "/"));
}

std::string_view prefix_of(const cluster::Node& gateway) {
  const std::string_view url = gateway.public_url;
  return url.substr(std::min(url.find('/', url.find("//") + 2), url.size()));
}

}  // namespace kvod::gateway::web
