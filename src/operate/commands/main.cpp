#include <spdlog/spdlog.h>

#include <cstdio>

#include "base/core/error.h"
#include "base/core/known_level.h"
#include "base/core/program.h"
#include "base/os/log.h"
#include "base/os/write_error.h"
#include "operate/commands/commands.h"
#include "operate/commands/literal_words.h"

// Read by jemalloc. With an arena each, every thread would keep its own peak.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:1,metadata_thp:auto";

namespace {

void report(const std::exception& error) {
  kvod::os::log(std::string("kvod: ") + error.what() + '\n');
}

int run(int argc, char** argv) {
  CLI::App app{"Video on demand over shared multicast streams", "kvod"};
  app.set_version_flag("--version", fmt::format("kvod {}", kvod::program_release()));
  app.require_subcommand(0, 1);  // none is allowed here, so that a misspelt one is named
  kvod::commands::add_up(app);
  kvod::commands::add_nodes(app);
  kvod::commands::add_operating(app);
  kvod::commands::add_ingest(app);
  kvod::commands::add_capture(app);
  kvod::commands::add_channel(app);
  kvod::commands::add_guide(app);
  kvod::commands::add_export(app);
  kvod::commands::add_titles(app);
  kvod::commands::add_flash(app);
  kvod::commands::add_backup(app);
  kvod::commands::add_restore(app);
  kvod::commands::add_upgrade(app);
  kvod::commands::add_token(app);
  kvod::commands::add_subscriber(app);
  kvod::commands::add_records(app);
  kvod::commands::add_api_key(app);
  kvod::commands::add_watch(app);
  kvod::commands::add_plan(app);
  kvod::commands::add_simulate(app);
  kvod::commands::add_run(app);
  kvod::commands::add_crowd(app);
  kvod::commands::add_hosts(app);
  kvod::commands::add_check(app);
  kvod::commands::add_targets(app);

  try {
    kvod::commands::parse_literally(app, argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (app.get_subcommands().empty()) {
    std::fputs(app.help().c_str(), stderr);
    return 2;
  }
  if (std::fflush(stdout) != 0) kvod::os::cannot_write("standard output");
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    spdlog::default_logger_raw();  // built before any thread starts, for ThreadSanitizer's sake
    kvod::on_unsupported_level([](const kvod::Error& error) {
      report(error);
      std::quick_exit(1);
    });
    return run(argc, argv);
  } catch (const std::exception& error) {
    report(error);
    return dynamic_cast<const kvod::UsageError*>(&error) != nullptr ? 2 : 1;
  }
}
