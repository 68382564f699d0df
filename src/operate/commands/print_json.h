#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace kvod::commands {

inline constexpr int kOnOneLine = -1;

// Bytes that are not UTF-8, as in a title's name, are replaced.
inline void print_json(const nlohmann::ordered_json& json, int indent = 2) {
  fmt::print("{}\n", json.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace kvod::commands
