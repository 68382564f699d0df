#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace kvod::gateway {

// A request's target, with its escapes undone.
struct Url {
  std::string path;  // begins with a slash
  std::map<std::string, std::string> query;

  // Takes any bytes. Empty unless they are a URI reference (RFC 3986).
  static std::optional<Url> parse(std::string_view text);
  std::string parameter(const std::string& name) const;  // empty if absent
};

}  // namespace kvod::gateway
