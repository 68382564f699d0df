#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <string>

namespace kvod::commands {

// CLI11's own open-ended checks spell out the largest double, all 309 digits, when they refuse.
inline CLI::Validator at_least(int least) {
  const auto complaint = [least](const std::string& text) {
    double value = 0;
    const bool fits =
        CLI::detail::lexical_cast(text, value) && std::isfinite(value) && value >= least;
    return fits ? std::string() : fmt::format("{} is not a number from {} up", text, least);
  };
  return {complaint, fmt::format(">={}", least)};
}

}  // namespace kvod::commands
