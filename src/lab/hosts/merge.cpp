#include "lab/hosts/merge.h"

#include <algorithm>
#include <map>

#include "base/core/error.h"
#include "lab/hosts/layout.h"
#include "lab/hosts/usage_feed.h"
#include "lab/report/assess.h"

namespace kvod::lab {
namespace {

namespace fs = std::filesystem;

using FilesByName = std::multimap<std::string, fs::path>;

constexpr const char* kFacts = "facts.json";

std::string digest_name(const Slice& slice) { return slice.name() + ".digest.json"; }

FilesByName list_files(const std::vector<fs::path>& folders, const fs::path& out) {
  FilesByName files;
  for (const fs::path& folder : folders) {
    for (auto entry = fs::recursive_directory_iterator(folder); entry != fs::end(entry); ++entry) {
      if (fs::equivalent(*entry, out)) entry.disable_recursion_pending();
      files.emplace(entry->path().filename(), entry->path());
    }
  }
  return files;
}

history::Facts facts_among(const FilesByName& files, const Scenario& scenario) {
  if (!files.contains(kFacts)) throw Error("box host 0's {} is not among the results", kFacts);
  history::Facts facts = history::read_facts(files.find(kFacts)->second.parent_path()).value();
  if (facts.scenario != scenario.name || facts.seed != scenario.seed ||
      facts.duration != scenario.duration || facts.bitrate_kbps != scenario.catalog.bitrate_kbps) {
    throw UsageError("the results are of another scenario, or other settings");
  }
  return facts;
}

void copy_digests(const FilesByName& files, const fs::path& out) {
  const auto is_digest = [](const auto& file) { return file.first.ends_with(".digest.json"); };
  const auto count = static_cast<int>(std::ranges::count_if(files, is_digest));
  if (count == 0) throw Error("there is no box host's digest among the results");
  fs::create_directories(out / "digests");
  for (int index = 0; index < count; ++index) {
    const std::string name = digest_name({index, count});
    if (!files.contains(name)) {
      throw Error("the {} digests, such as {}, are not one of each box host's: there is no {}",
                  count, std::ranges::find_if(files, is_digest)->first, name);
    }
    fs::copy_file(files.find(name)->second, out / "digests" / name);
  }
}

}  // namespace

void leave_results(const fs::path& out, const Slice& slice, const fs::path& folder) {
  write_digest(out, folder / digest_name(slice));
  if (slice.index == 0 && !fs::equivalent(out, folder)) {
    fs::copy_file(out / kFacts, folder / kFacts, fs::copy_options::overwrite_existing);
  }
}

Report merge_results(const Scenario& scenario, const cluster::Cluster& cluster,
                     const Results& results, const fs::path& out) {
  fs::create_directories(out);
  const FilesByName files = list_files(results.folders, out);
  history::begin_run(out, facts_among(files, scenario));
  copy_digests(files, out);

  history::Writer history(out, "nodes");
  for (const cluster::Node& node : cluster.streaming_nodes()) {
    const std::string name = cluster.usage_file(node.name).filename();
    // A node that moved to another machine has a file from each. Any second counts once.
    std::map<Seconds, history::Usage> seconds;
    for (auto [file, end] = files.equal_range(name); file != end; ++file) {
      UsageFeed feed(lab_name(node.name), file->second, scenario, results.start_unix_s);
      for (history::Usage& usage : feed.take()) seconds.emplace(usage.t, std::move(usage));
    }
    if (seconds.empty()) throw Error("no {} among the results covers the run's time", name);
    for (const auto& [t, usage] : seconds) history.write(usage);
  }
  history.flush();

  if (!results.faults.empty()) fs::copy_file(results.faults, out / "history" / "faults.jsonl");
  return assess(out);
}

}  // namespace kvod::lab
