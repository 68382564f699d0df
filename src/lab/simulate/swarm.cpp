#include "lab/simulate/swarm.h"

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "lab/check/findings.h"
#include "lab/history/json_file.h"
#include "lab/simulate/simulate.h"

namespace kvod::lab::simulate {
namespace {

constexpr Seconds kSettledFor = 5;
constexpr Seconds kTimeToSettle = 25;
constexpr double kStreamsEach = 1.5;

bool has_wrong_answer(const Verdict& verdict) {
  using enum Promise;
  return std::ranges::any_of(std::array{kOrder, kContent, kPace, kDurability, kBudget},
                             [&](Promise promise) { return verdict.counts[raw(promise)] > 0U; });
}

// Full processors may keep viewers waiting from a fault until play has settled. They may refuse at
// any time, since the checker takes some of those refusals for needless.
bool processors_excuse(const Scenario& scenario, const Verdict& verdict) {
  const auto is_excused = [&](const auto& entry) {
    const auto at = static_cast<Seconds>(entry.first.second);
    return entry.first.first == Promise::kRefusal ||
           std::ranges::any_of(scenario.faults, [at](const FaultSpec& fault) {
             return at + 1 > fault.at && at < fault.at + fault.lasts + kTimeToSettle;
           });
  };
  return scenario.cluster.cpu_speed && std::ranges::all_of(verdict.by_second, is_excused);
}

bool is_undersized(const Scenario& scenario) {
  const ClusterSpec& cluster = scenario.cluster;
  const auto left_of = [](int nodes) { return std::max(nodes - 1, 1); };
  const int holders = std::min<int>(cluster.servers, Title::kUsualCopies);
  double wanted = 0;
  for (const AudienceSpec& audience : scenario.audiences) wanted += kStreamsEach * audience.viewers;
  return left_of(holders) * cluster.server_streams < wanted ||
         left_of(cluster.access_nodes) * cluster.access_streams < wanted;
}

// Whether the last fault is long over by the end, and every box is one that can be served.
bool ends_well(const Scenario& scenario) {
  const auto is_over = [&](const FaultSpec& fault) {
    return fault.at + fault.lasts <= scenario.duration - kTimeToSettle + kSlack;
  };
  const auto is_sound = [](const AudienceSpec& audience) {
    return !audience.misconduct && audience.plant.loss < kHopelessLoss;
  };
  return std::ranges::all_of(scenario.faults, is_over) &&
         std::ranges::all_of(scenario.audiences, is_sound);
}

}  // namespace

Trial try_scenario(const std::string& text, const std::filesystem::path& dir) {
  const Scenario scenario = parse_scenario(text);
  create_directories(dir);
  write_text(dir / "scenario.toml", text);

  Trial trial{.seed = scenario.seed, .undersized = is_undersized(scenario)};
  Progress before;
  Progress last;
  try {
    const Report report = simulate(scenario, dir, [&](Seconds now, const Progress& progress) {
      if (now <= scenario.duration - kSettledFor) before = progress;
      last = progress;
    });
    trial.counters = report.counters;
    trial.wrong = has_wrong_answer(report.verdict);
    const bool excused = !trial.wrong && processors_excuse(scenario, report.verdict);
    if (!report.verdict.passed() && !excused) trial.failure = report.verdict.to_string();
  } catch (const std::logic_error& mistake) {
    trial.failure = fmt::format("this did not hold: {}\n", mistake.what());
    trial.wrong = true;
  }
  if (trial.failure.empty() && ends_well(scenario) &&
      (last.gap_frames > before.gap_frames || last.frames == before.frames)) {
    trial.failure = "play had not settled by the end\n";
  }
  trial.counters["scenario.undersized"] = trial.undersized ? 1 : 0;
  trial.counters["boxes.gap_frames"] = static_cast<double>(last.gap_frames);
  trial.counters["boxes.stalls"] = static_cast<double>(last.stalls);
  trial.counters["boxes.refusals"] = static_cast<double>(last.refusals);
  return trial;
}

void swarm(Drawer draw, std::uint64_t first_seed, std::uint64_t count,
           const std::filesystem::path& dir, const std::function<void(const Trial&)>& done) {
  create_directories(dir);
  std::atomic<std::uint64_t> taken = 0;
  std::mutex reporting;
  const auto work = [&] {
    for (std::uint64_t index = taken++; index < count; index = taken++) {
      const std::filesystem::path folder = dir / fmt::format("seed-{}", first_seed + index);
      const Trial trial = try_scenario(draw(first_seed + index), folder);
      if (trial.failure.empty()) remove_all(folder);
      const std::scoped_lock lock(reporting);
      done(trial);
    }
  };
  std::vector<std::future<void>> workers;
  for (unsigned core = 0; core < std::max(std::thread::hardware_concurrency(), 1U); ++core) {
    workers.push_back(std::async(std::launch::async, work));
  }
  for (auto& worker : workers) worker.get();
}

}  // namespace kvod::lab::simulate
