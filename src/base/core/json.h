#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/core/error.h"

namespace kvod {

// For text from outside. The library reads any depth, and then recurses to copy or print it.
// Throws Error, saying what is wrong.
inline nlohmann::json parse_json(std::string_view text) {
  constexpr int kMaxDepth = 64;
  int depth = 0;
  bool in_string = false;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char next = text[at];
    if (next == '"') in_string = !in_string;
    if (in_string) {
      if (next == '\\') ++at;
    } else if (next == ']' || next == '}') {
      --depth;
    } else if ((next == '[' || next == '{') && ++depth > kMaxDepth) {
      throw Error("JSON is nested more than {} deep", kMaxDepth);
    }
  }
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    throw Error("{}", error.what());
  }
}

}  // namespace kvod
