#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"

namespace kvod::gateway {

// A request's target, with its escapes undone.
struct Url {
  std::string path;  // begins with a slash
  std::map<std::string, std::string> query;
  std::vector<std::string> segments;  // of the path; one may hold a slash that was escaped

  // Takes any bytes. Empty unless they are a URI reference (RFC 3986), but for marks
  // such as [ and | that were left bare.
  static std::optional<Url> parse(std::string_view given);
  std::string parameter(const std::string& name) const;  // empty if absent
};

// Where the `start` of a URL asks for the film to begin.
struct Cue {
  static constexpr const char* kUsage =
      "start takes a time, such as 90 or 1:30, or the word saved or live";

  bool is_given = false;
  std::optional<Seconds> time;  // with none, the saved place or the live edge
  bool is_live = false;

  static std::optional<Cue> of(const Url& url);  // empty if it is malformed
};

}  // namespace kvod::gateway
