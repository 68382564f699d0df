#include "film/ingest/ingest.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/error.h"
#include "base/os/apart.h"
#include "base/os/confinement.h"
#include "base/os/resources.h"
#include "base/os/write_error.h"
#include "film/ingest/batch.h"
#include "film/ingest/plan/ladder.h"
#include "film/ingest/receipt.h"
#include "film/ingest/remake.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/at_least.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "operate/commands/ingest_choices.h"
#include "operate/commands/key_options.h"
#include "operate/commands/print_json.h"
#include "operate/upkeep/flash.h"

namespace kvod::commands {
namespace {

using namespace std::chrono_literals;

struct IngestOptions {
  std::vector<std::filesystem::path> paths;
  ingest::Batch::Options batch;
  std::optional<Seconds> shift_places;
  bool disks_gone = false;
  bool dry_run = false;
  bool json = false;
  std::vector<std::filesystem::path> inbox;  // of the API node whose job this is
  cluster::Budgets budgets;                  // of a dry run
  std::optional<Seconds> longest_group;
  ingest::Choices choices;
  std::optional<store::Ladder> ladder;
  std::optional<std::uint32_t> expected_rank;
  std::function<void(const Title&)> published;  // may be empty
  unsigned jobs = std::max<unsigned>(2, os::count_cores() / 8);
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
                {"film_id", title.film_id},
                {"duration_s", title.timeline.length()},
                {"frames", title.timeline.extent.end},
                {"rate_kbps", title.rate_kbps},
                {"audio_tracks", title.audio_tracks.size()},
                {"languages", title.audio_tracks},
                {"work", name_of(outcome.work)},
                {"why_transcoded", outcome.why_transcoded},
                {"changes", outcome.changes}},
               kOnOneLine);
  } else {
    fmt::print("{}: {:.1f} s, {} frames, audio tracks: {}; {}{}\n", title.name,
               title.timeline.length(), title.timeline.extent.end, title.audio_tracks.size(),
               name_of(outcome.work), request.destination ? "" : " and discarded");
    if (!outcome.why_transcoded.empty()) {
      fmt::print("{}: transcoded because {}\n", title.name, outcome.why_transcoded);
    }
    for (const std::string& change : outcome.changes) fmt::print("{}: {}\n", title.name, change);
  }
}

Seconds parse_places(const std::string& text) {
  constexpr std::string_view kShift = "shift:";
  Seconds shift = 0;
  const bool is_shift =
      text.starts_with(kShift) && absl::SimpleAtod(text.substr(kShift.size()), &shift);
  if (text == "keep" || (is_shift && std::abs(shift) <= ingest::kLongestFilm)) return shift;
  throw UsageError("--places is keep, or shift:SECONDS of at most a day either way, not '{}'",
                   text);
}

// These are exit codes too, which must differ from a sanitizer's.
enum class Turn { kDone = 0, kFailed = 10, kTaken = 11 };

Turn fail(const std::filesystem::path& file, std::string_view why, bool json) {
  fmt::print(stderr, "kvod: {}: {}\n", file.string(), why);
  if (json) print_json({{"file", file.string()}, {"error", why}}, kOnOneLine);
  return Turn::kFailed;
}

Turn ingest_one(ingest::Request request, const ingest::Delivery& delivery,
                const ingest::Batch& batch, const IngestOptions& options) {
  const bool json = options.json;
  const bool is_watched = ::isatty(STDERR_FILENO) != 0 || !options.inbox.empty();
  const Duration between_reports = is_watched ? 2s : 30s;
  Time next_report = std::chrono::steady_clock::now() + between_reports;
  const auto report_progress = [&](double share) {
    const Time now = std::chrono::steady_clock::now();
    if (now < next_report) return;
    next_report = now + between_reports;
    fmt::print(stderr, "{}: {:.0f}%\n", request.submission.names[0], 100 * share);
  };
  try {
    request.submission = batch.submit(delivery);
    if (delivery.metadata) request.limits.run_time = delivery.metadata->run_time;
    const std::optional<ingest::Outcome> outcome = ingest::ingest(request, report_progress);
    if (outcome && options.published) options.published(outcome->title);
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

// One bad file does not stop the others. A film that another ingest has is tried until that one is
// done with it or dead, so that success means that all are published.
void ingest_all(const IngestOptions& options, const cluster::Budgets& budgets,
                const std::optional<ingest::Destination>& destination) {
  if (options.ladder) {
    ingest::require_within(budgets.max_bitrate_kbps.value_or(budgets.bitrate_kbps),
                           *options.ladder);
  }
  ingest::Deliveries found = ingest::find_films(options.paths);
  std::vector<ingest::Delivery>& films = found.films;
  if (std::ranges::count(films, "", &ingest::Delivery::fault) > 1) {
    if (!options.batch.name.empty()) throw UsageError("--name needs a single file");
    if (!options.batch.id.empty()) throw UsageError("--id needs a single file");
    // A licence for one film would open the others.
    if (!options.batch.keys.cpix.empty()) throw UsageError("--cpix needs a single file");
  }
  ingest::Batch::Options for_all = options.batch;
  try {
    for_all.zone = destination ? ingest::zone_of_licences(*destination) : ingest::machines_zone();
    const auto has_no_sidecar = [](const ingest::Delivery& film) { return !film.metadata; };
    for_all.catalog_has_windows = destination && std::ranges::any_of(films, has_no_sidecar) &&
                                  ingest::has_licensed_films(*destination);
  } catch (const Error& trouble) {
    for (ingest::Delivery& film : films) film.fault = trouble.what();
  }
  const ingest::Batch batch(found, for_all);
  for (const auto& [file, why] : found.passed_over) {
    fmt::print(stderr, "Passed over {}: {}\n", file.string(), why);
  }
  const std::string mark_of_keys = destination ? ingest::Receipt::mark_of(*destination) : "";
  store::MasterOptions given = ingest::options_of(options.choices, options.longest_group);
  given.places = options.shift_places;
  const auto take = [&](const ingest::Delivery& film) {
    const Turn turn = ingest_one(
        {.file = film.file,
         .limits = {.stream_kbps = budgets.bitrate_kbps, .max_kbps = budgets.max_bitrate_kbps},
         .options = given,
         .destination = destination,
         .mark_of_keys = mark_of_keys,
         .disks_gone = options.disks_gone,
         .ladder = options.ladder},
        film, batch, options);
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

// A sidecar or a link may name any file. The rest are scratch files, and what libraries load.
void read_only_from(std::vector<std::filesystem::path> folders) {
  folders.insert(folders.end(), {std::filesystem::temp_directory_path(), "/usr/lib",
                                 "/usr/share/zoneinfo", "/proc/self/cgroup", "/sys/fs/cgroup"});
  os::confine_reading(folders);
}

}  // namespace

void add_ingest(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("ingest", "Add films to a running cluster");
  auto options = std::make_shared<IngestOptions>();
  command.add_option("files", options->paths, "Film files, or folders of them")->required();
  command.add_option("--name", options->batch.name,
                     "The title's name (default: its sidecar's, or the file's stem)");
  command
      .add_option("--label", options->batch.labels,
                  "A label by which tokens may name it; repeat for more")
      ->allow_extra_args(false);
  command
      .add_option("--id", options->batch.id, "The film's id (default: its sidecar's, or its name)")
      ->check([](const std::string& id) -> std::string { return id.empty() ? "it is empty" : ""; });
  command.add_flag("--replace", options->batch.replace, "Take the place of that film's master");
  command.add_option_function<std::string>(
      "--places",
      [options](const std::string& text) { options->shift_places = parse_places(text); },
      "What a master of another length does to viewers' places: keep, or shift:SECONDS");
  command.add_flag("--no-sidecar", options->batch.expects_no_sidecars,
                   "Publish films that have no sidecar, though others have licence windows");
  command.add_flag("--clear", options->batch.clear, "Publish unprotected what asks for protection");
  CLI::Option* protect =
      command.add_flag("--protect", options->batch.protect, "Give it to apps only encrypted")
          ->excludes("--clear");
  for (CLI::Option* option : add_key_options(command, options->batch.keys)) option->needs(protect);
  command.add_flag("--disks-gone", options->disks_gone,
                   "The disks that servers are without will not come back");
  command
      .add_option(
          "--longest-group", options->longest_group,
          "Seconds between key frames up to which a master is kept; longer ones slow its jumps")
      ->check(at_least(0) & CLI::Range(ingest::kShortestBlock, ingest::kLongestBlock))
      ->default_str(fmt::format("{}", ingest::kLongestUsualBlock));
  add_choices(command, options->choices);
  command.add_option_function<std::string>(
      "--renditions",
      [options](const std::string& text) { options->ladder = ingest::parse_ladder(text); },
      "Also make these sizes and kbit/s in H.264, as in 720p:2200,360p:700; or none");
  CLI::Option* expects =
      command
          .add_option("--expect-rank", options->expected_rank,
                      "Its likely place among the most watched, so that flash has it in time")
          ->check(CLI::Range(1, upkeep::kLowestRank));
  command.add_flag("--json", options->json, "Print one JSON object for each file");
  command.add_option("--jobs", options->jobs, "Films to work on at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  CLI::Option* dry_run =
      command.add_flag("--dry-run", options->dry_run, "Make each asset and discard it")
          ->excludes(expects);
  command
      .add_option("--bitrate-kbps", options->budgets.bitrate_kbps,
                  "One stream's rate, in a dry run")
      ->check(at_least(1))
      ->needs(dry_run)
      ->capture_default_str();
  command
      .add_option("--max-bitrate-kbps", options->budgets.max_bitrate_kbps,
                  "The most that a title may take, in a dry run")
      ->check(at_least(1))
      ->needs(dry_run);
  command.add_option("--job-from", options->inbox)->allow_extra_args(false)->group("");
  command.callback([options, load_cluster = add_cluster_option(command)] {
    if (options->dry_run) return ingest_all(*options, options->budgets, std::nullopt);
    const cluster::Cluster cluster = load_cluster();
    if (const auto rank = options->expected_rank) {
      upkeep::require_flash(cluster);
      options->published = [=](const Title& title) { upkeep::expect_rank(cluster, title, *rank); };
    }
    const ingest::Destination destination = connect_to(cluster);
    if (!options->inbox.empty()) read_only_from(options->inbox);
    ingest_all(*options, cluster.budgets, destination);
  });
}

}  // namespace kvod::commands
