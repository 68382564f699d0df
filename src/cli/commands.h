#pragma once

#include <CLI/CLI.hpp>

// Each function adds its subcommands, whose callbacks do the work. A callback fails by throwing
// Error or UsageError, or CLI::RuntimeError for a bare exit code.
namespace kvod::cli {}  // namespace kvod::cli
