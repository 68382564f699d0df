#pragma once

#include <CLI/CLI.hpp>

// Each function adds its subcommands, whose callbacks do the work. A callback fails by throwing
// Error or UsageError, or CLI::RuntimeError for a bare exit code.
namespace kvod::commands {

// Operators
void add_up(CLI::App& app);
void add_nodes(CLI::App& app);
void add_operating(CLI::App& app);
void add_ingest(CLI::App& app);
void add_capture(CLI::App& app);
void add_channel(CLI::App& app);
void add_guide(CLI::App& app);
void add_export(CLI::App& app);
void add_titles(CLI::App& app);
void add_flash(CLI::App& app);
void add_backup(CLI::App& app);
void add_restore(CLI::App& app);
void add_upgrade(CLI::App& app);
void add_token(CLI::App& app);
void add_subscriber(CLI::App& app);
void add_records(CLI::App& app);
void add_api_key(CLI::App& app);

// Viewers
void add_watch(CLI::App& app);

// The lab
void add_plan(CLI::App& app);
void add_simulate(CLI::App& app);
void add_run(CLI::App& app);
void add_crowd(CLI::App& app);
void add_hosts(CLI::App& app);
void add_check(CLI::App& app);
void add_targets(CLI::App& app);

}  // namespace kvod::commands
