#include "film/ingest/ingest.h"

#include <unistd.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "base/os/write_error.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/at_least.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"

namespace kvod::commands {
namespace {

using namespace std::chrono_literals;

using FilesByName = std::map<std::string, std::vector<std::filesystem::path>>;

struct IngestOptions {
  std::vector<std::filesystem::path> paths;
  std::string name;
  std::vector<std::string> labels;
  bool replace = false;
  bool dry_run = false;
  bool json = false;
  double bitrate_kbps = cluster::Budgets().bitrate_kbps;
  unsigned jobs = std::max(2U, std::thread::hardware_concurrency() / 8);
};

const char* name_of(ingest::Work work) {
  if (work == ingest::Work::kAlreadyThere) return "already there";
  return work == ingest::Work::kCopied ? "copied" : "transcoded";
}

void print_json(const nlohmann::ordered_json& line) {
  fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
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
                {"changes", outcome.changes}});
  } else {
    fmt::print("{}: {:.1f} s, {} frames, audio tracks: {}; {}{}\n", title.name,
               title.timeline.length(), title.timeline.frames, title.audio_tracks.size(),
               name_of(outcome.work), request.destination ? "" : " and discarded");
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

bool ingest_one(const ingest::Request& request, const FilesByName& files, bool json) {
  const Duration between_reports = ::isatty(STDERR_FILENO) != 0 ? 2s : 30s;
  Time next_report = std::chrono::steady_clock::now() + between_reports;
  const auto report_progress = [&](double share) {
    const Time now = std::chrono::steady_clock::now();
    if (now < next_report) return;
    next_report = now + between_reports;
    fmt::print(stderr, "{}: {:.0f}%\n", request.name, 100 * share);
  };
  try {
    require_own_name(request, files);
    print_outcome(request, ingest::ingest(request, report_progress), json);
    return true;
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "kvod: {}: {}\n", request.file.string(), error.what());
    if (json) print_json({{"file", request.file.string()}, {"error", error.what()}});
    return false;
  }
}

// One bad file does not stop the others.
void ingest_all(const IngestOptions& options, const ingest::Request& common) {
  const std::vector<std::filesystem::path> files = ingest::find_films(options.paths);
  if (!options.name.empty() && files.size() > 1) throw UsageError("--name needs a single file");
  const auto name_for = [&](const std::filesystem::path& file) {
    return options.name.empty() ? file.stem().string() : options.name;
  };
  FilesByName by_name;
  for (const std::filesystem::path& file : files) {
    by_name[canonical(name_for(file))].push_back(file);
  }
  std::atomic<std::size_t> next = 0;
  std::atomic<bool> failed = false;
  const auto work = [&] {
    for (std::size_t i = next++; i < files.size(); i = next++) {
      ingest::Request request = common;
      request.labels = options.labels;
      request.replace = options.replace;
      request.file = files[i];
      request.name = name_for(files[i]);
      if (!ingest_one(request, by_name, options.json)) failed = true;
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> workers(std::min<std::size_t>(options.jobs, files.size()));
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();
  if (failed) throw CLI::RuntimeError(1);
}

// A device, a pipe or an empty file has nothing to lose.
void refuse_to_replace(const std::filesystem::path& file) {
  if (is_regular_file(file) && !is_empty(file)) {
    throw Error("{} exists: name a new file, or add --force", file.string());
  }
}

void add_export(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("export", "Write a published film as MPEG-TS");
  auto name = std::make_shared<std::string>();
  auto output = std::make_shared<std::string>();
  command.add_option("title", *name, "The title's name")->required();
  command.add_option("--output", *output, "File to write, or - for standard output")->required();
  const CLI::Option* force = command.add_flag("--force")->description("Replace an existing file");
  command.callback([=, load_cluster = add_cluster_option(command)] {
    const bool careful = !*force && *output != "-";
    if (careful) refuse_to_replace(*output);
    std::ofstream file;
    ingest::export_title(connect_to(load_cluster()), *name, [&]() -> std::ostream& {
      if (*output == "-") return std::cout;
      if (careful) refuse_to_replace(*output);  // again, since fetching takes minutes
      file.open(*output, std::ios::binary);
      if (!file) os::cannot_write(*output);
      return file;
    });
  });
}

}  // namespace

void add_ingest(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("ingest", "Add films to a running cluster");
  auto options = std::make_shared<IngestOptions>();
  command.add_option("files", options->paths, "Film files, or folders of them")->required();
  command.add_option("--name", options->name, "The title's name (default: the file's stem)");
  command
      .add_option("--label", options->labels,
                  "A label by which tokens may name it; repeat for more")
      ->allow_extra_args(false);
  command.add_flag("--replace", options->replace, "Take the place of another film of that name");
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
    if (options->dry_run) return ingest_all(*options, {.stream_kbps = options->bitrate_kbps});
    const cluster::Cluster cluster = load_cluster();
    ingest_all(*options,
               {.stream_kbps = cluster.budgets.bitrate_kbps, .destination = connect_to(cluster)});
  });
  add_export(app);
}

}  // namespace kvod::commands
