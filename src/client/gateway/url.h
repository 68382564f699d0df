#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace kvod::gateway {

// A request's target, with its escapes undone.
struct Url {
  std::string path;
  std::map<std::string, std::string> query;

  static std::optional<Url> parse(std::string_view text);
  std::string parameter(const std::string& name) const;  // empty if absent
};

}  // namespace kvod::gateway
