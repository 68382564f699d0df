#pragma once

#include <CLI/CLI.hpp>

#include "base/core/error.h"
#include "operate/office/subscriber_number.h"

namespace kvod::commands {

// CLI11 by itself would take "010" for subscriber 8, and wrap a negative number round.
inline CLI::Validator subscriber_number(bool or_a_crowds = false) {
  const auto crowds = or_a_crowds ? office::Crowds::kTaken : office::Crowds::kRefused;
  const auto complaint = [crowds](std::string& text) -> std::string {
    try {
      text = std::to_string(raw(office::parse_subscriber(text, crowds)));
      return "";
    } catch (const UsageError& error) {
      return error.what();
    }
  };
  return {complaint, ""};
}

}  // namespace kvod::commands
