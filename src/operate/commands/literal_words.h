#pragma once

#include <CLI/CLI.hpp>

namespace kvod::commands {

// As app.parse, but every word stays as it was typed. CLI11 would take "[Uncut]", given to an
// option of several words, for a list that holds "Uncut", and "010" for 8. Every real
// number must be finite.
void parse_literally(CLI::App& app, int argc, char** argv);

}  // namespace kvod::commands
