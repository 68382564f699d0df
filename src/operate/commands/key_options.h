#pragma once

#include "film/ingest/delivery/content_keys.h"
#include "operate/commands/commands.h"

namespace kvod::commands {

// Keeps the reference.
inline std::array<CLI::Option*, 2> add_key_options(CLI::App& command, ingest::KeyOrder& keys) {
  const auto set_scheme = [&keys](const std::string& name) {
    keys.scheme = name == "cenc" ? Protection::Scheme::kCenc : Protection::Scheme::kCbcs;
  };
  return {command.add_option("--cpix", keys.cpix, "A DRM vendor's keys (default: one for trials)")
              ->check(CLI::ExistingFile),
          command.add_option_function<std::string>("--scheme", set_scheme, "Default: cbcs")
              ->check(CLI::IsMember({"cbcs", "cenc"}))};
}

}  // namespace kvod::commands
