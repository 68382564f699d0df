#include "film/ingest/ingest.h"

#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "base/os/apart.h"
#include "base/os/write_error.h"
#include "film/ingest/delivery/delivery.h"
#include "film/ingest/receipt.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/at_least.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "operate/commands/print_json.h"

namespace kvod::commands {
namespace {

using namespace std::chrono_literals;

using FilesByName = std::map<std::string, std::vector<std::filesystem::path>>;

struct IngestOptions {
  std::vector<std::filesystem::path> paths;
  std::string name;
  std::vector<std::string> labels;
  bool replace = false;
  bool disks_gone = false;
  bool dry_run = false;
  bool json = false;
  double bitrate_kbps = cluster::Budgets().bitrate_kbps;
  Seconds longest_group = ingest::kLongestUsualBlock;
  unsigned jobs = std::max(2U, std::thread::hardware_concurrency() / 8);
};

const char* name_of(ingest::Work work) {
  if (work == ingest::Work::kAlreadyThere) return "already there";
  return work == ingest::Work::kCopied ? "copied" : "transcoded";
}

void print_outcome(const ingest::Request& request, const ingest::Outcome& outcome, bool json) {
  const Title& title = outcome.title;
  if (json) {
    print_json({{"file", request.file.string()},
                {"title", title.name},
                {"duration_s", title.timeline.length()},
                {"frames", title.timeline.frames},
                {"audio_tracks", title.audio_tracks.size()},
                {"languages", title.audio_tracks},
                {"work", name_of(outcome.work)},
                {"why_transcoded", outcome.why_transcoded},
                {"changes", outcome.changes}},
               kOnOneLine);
  } else {
    fmt::print("{}: {:.1f} s, {} frames, audio tracks: {}; {}{}\n", title.name,
               title.timeline.length(), title.timeline.frames, title.audio_tracks.size(),
               name_of(outcome.work), request.destination ? "" : " and discarded");
    if (!outcome.why_transcoded.empty()) {
      fmt::print("{}: transcoded because {}\n", title.name, outcome.why_transcoded);
    }
    for (const std::string& change : outcome.changes) fmt::print("{}: {}\n", title.name, change);
  }
}

// Which of two files would get the name is a matter of chance, so neither does.
void require_own_name(const ingest::Request& request, const FilesByName& files) {
  for (const std::filesystem::path& other : files.at(canonical(request.name))) {
    if (other == request.file) continue;
    throw Error("{} would be called \"{}\" too: ingest each alone, with a --name", other.string(),
                request.name);
  }
}

// These are exit codes too, which must differ from a sanitizer's.
enum class Turn { kDone = 0, kFailed = 10, kTaken = 11 };

Turn fail(const std::filesystem::path& file, std::string_view why, bool json) {
  fmt::print(stderr, "kvod: {}: {}\n", file.string(), why);
  if (json) print_json({{"file", file.string()}, {"error", why}}, kOnOneLine);
  return Turn::kFailed;
}

Turn ingest_one(const ingest::Request& request, const std::string& fault, const FilesByName& files,
                bool json) {
  const Duration between_reports = ::isatty(STDERR_FILENO) != 0 ? 2s : 30s;
  Time next_report = std::chrono::steady_clock::now() + between_reports;
  const auto report_progress = [&](double share) {
    const Time now = std::chrono::steady_clock::now();
    if (now < next_report) return;
    next_report = now + between_reports;
    fmt::print(stderr, "{}: {:.0f}%\n", request.name, 100 * share);
  };
  try {
    if (!fault.empty()) throw Error("{}", fault);
    require_own_name(request, files);
    const std::optional<ingest::Outcome> outcome = ingest::ingest(request, report_progress);
    if (outcome) print_outcome(request, *outcome, json);
    return outcome ? Turn::kDone : Turn::kTaken;
  } catch (const std::runtime_error& error) {
    return fail(request.file, error.what(), json);
  }
}

// Gives each film a turn. Each of several has a process of its own, so that a decoder which crashes
// ends no other.
std::vector<Turn> go_through(const std::vector<ingest::Delivery>& films,
                             const IngestOptions& options,
                             const std::function<Turn(const ingest::Delivery&)>& take) {
  if (films.size() == 1) return {take(films[0])};
  std::vector<Turn> turns(films.size());
  os::run_apart(
      films.size(), options.jobs, [&](std::size_t i) { return static_cast<int>(take(films[i])); },
      [&](std::size_t i, os::Ending ending) {
        turns[i] = static_cast<Turn>(ending.code);
        if (ending.signal != 0) {
          turns[i] =
              fail(films[i].file,
                   fmt::format("its ingest was ended by a signal: {}", sigdescr_np(ending.signal)),
                   options.json);
        }
      });
  return turns;
}

// If the store does not answer, each film is refused with the reason.
std::optional<ingest::KnownPaths> read_known_paths(const ingest::Destination& destination) {
  try {
    store::Catalog catalog(destination.store);
    return ingest::KnownPaths(catalog);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// One bad file does not stop the others. A film that another ingest has is tried until that one is
// done with it or dead, so that success means that all are published.
void ingest_all(const IngestOptions& options, double stream_kbps,
                const std::optional<ingest::Destination>& destination) {
  ingest::Deliveries found = ingest::find_films(options.paths);
  for (const auto& [file, why] : found.passed_over) {
    fmt::print(stderr, "Passed over {}: {}\n", file.string(), why);
  }
  std::vector<ingest::Delivery>& films = found.films;
  if (!options.name.empty() && std::ranges::count(films, "", &ingest::Delivery::fault) > 1) {
    throw UsageError("--name needs a single file");
  }
  const auto name_for = [&](const ingest::Delivery& film) {
    if (!options.name.empty()) return options.name;
    return film.metadata && !film.metadata->name.empty() ? film.metadata->name
                                                         : film.file.stem().string();
  };
  FilesByName by_name;
  for (const ingest::Delivery& film : films) {
    if (film.fault.empty()) by_name[canonical(name_for(film))].push_back(film.file);
  }
  const std::string mark_of_keys = destination ? ingest::Receipt::mark_of(*destination) : "";
  const std::optional<ingest::KnownPaths> known_paths =
      destination && films.size() > 1 ? read_known_paths(*destination) : std::nullopt;
  const auto take = [&](const ingest::Delivery& film) {
    const Turn turn = ingest_one({.file = film.file,
                                  .name = name_for(film),
                                  .limits = {stream_kbps, options.longest_group},
                                  .destination = destination,
                                  .metadata = film.metadata,
                                  .labels = options.labels,
                                  .mark_of_keys = mark_of_keys,
                                  .known_paths = known_paths ? &*known_paths : nullptr,
                                  .name_is_chosen = !options.name.empty(),
                                  .replace = options.replace,
                                  .disks_gone = options.disks_gone},
                                 film.fault, by_name, options.json);
    if (std::fflush(stdout) != 0) os::cannot_write("standard output");
    return turn;
  };
  bool failed = false;
  for (std::size_t told = 0;;) {
    const std::vector<Turn> turns = go_through(films, options, take);
    std::vector<ingest::Delivery> taken;
    for (std::size_t i = 0; i < films.size(); ++i) {
      if (turns[i] == Turn::kTaken) taken.push_back(films[i]);
      failed |= turns[i] != Turn::kTaken && turns[i] != Turn::kDone;
    }
    films = std::move(taken);
    if (films.empty()) break;
    if (std::exchange(told, films.size()) != films.size()) {
      fmt::print(stderr, "Waiting for {} films that another ingest is working on\n", films.size());
    }
    std::this_thread::sleep_for(1s);
  }
  if (failed) throw CLI::RuntimeError(1);
}

}  // namespace

void add_ingest(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("ingest", "Add films to a running cluster");
  auto options = std::make_shared<IngestOptions>();
  command.add_option("files", options->paths, "Film files, or folders of them")->required();
  command.add_option("--name", options->name,
                     "The title's name (default: its sidecar's, or the file's stem)");
  command
      .add_option("--label", options->labels,
                  "A label by which tokens may name it; repeat for more")
      ->allow_extra_args(false);
  command.add_flag("--replace", options->replace, "Take the place of another film of that name");
  command.add_flag("--disks-gone", options->disks_gone,
                   "The disks that servers are without will not come back");
  command
      .add_option(
          "--longest-group", options->longest_group,
          "Seconds between key frames up to which a master is kept; longer ones slow its jumps")
      ->check(at_least(0) & CLI::Range(ingest::kShortestBlock, ingest::kLongestBlock))
      ->capture_default_str();
  command.add_flag("--json", options->json, "Print one JSON object for each file");
  command.add_option("--jobs", options->jobs, "Films to work on at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  CLI::Option* dry_run =
      command.add_flag("--dry-run", options->dry_run, "Make each asset and discard it");
  command.add_option("--bitrate-kbps", options->bitrate_kbps, "One stream's rate, in a dry run")
      ->check(at_least(1))
      ->needs(dry_run)
      ->capture_default_str();
  command.callback([options, load_cluster = add_cluster_option(command)] {
    if (options->dry_run) return ingest_all(*options, options->bitrate_kbps, std::nullopt);
    const cluster::Cluster cluster = load_cluster();
    ingest_all(*options, cluster.budgets.bitrate_kbps, connect_to(cluster));
  });
}

}  // namespace kvod::commands
