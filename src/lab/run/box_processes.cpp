#include "lab/run/box_processes.h"

#include <algorithm>
#include <cmath>
#include <fstream>

#include "lab/run/private_network.h"

namespace kvod::lab {
namespace {

// What keeps one host under about half a core, so that it is never the cause of a stall.
constexpr double kSeatsPerHost = 1000;
constexpr double kKbpsPerHost = 1'500'000;

std::string last_line(const std::filesystem::path& log) {
  std::ifstream in(log);
  std::string last;
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

}  // namespace

std::vector<std::uint32_t> box_host_ips(const Scenario& scenario, const RunOptions& options,
                                        const CorePlan& cores) {
  const double needed = scenario.viewers() *
                        std::max(1 / kSeatsPerHost, scenario.catalog.bitrate_kbps / kKbpsPerHost);
  const auto most = static_cast<double>(cores.cores_of(Role::kBoxes).size());
  const int count = options.box_hosts > 0
                        ? options.box_hosts
                        : static_cast<int>(std::clamp(std::ceil(needed), 1.0, most));
  return PrivateNetwork::box_ips(count);
}

BoxProcesses::BoxProcesses(const cluster::Cluster& cluster, const RunOptions& options,
                           const CorePlan& cores, const std::vector<std::uint32_t>& ips,
                           std::int64_t start_unix_s) {
  for (std::size_t index = 0; index < ips.size(); ++index) {
    std::vector<std::string> arguments = cores.confinement(Role::kBoxes);
    arguments.insert(
        arguments.end(),
        {cluster::this_program(), "boxes", "--cluster=" + cluster.file.string(),
         "--out=" + options.out.string(), fmt::format("--host={}", index),
         fmt::format("--hosts={}", ips.size()), fmt::format("--start={}", start_unix_s),
         fmt::format("--verify={}", options.verified_share), "--ip=" + Address{ips[index]}.host()});
    std::ranges::copy(options.scenario_arguments, std::back_inserter(arguments));
    const std::filesystem::path logs = cluster.log_file({}).parent_path();
    hosts_.emplace_back(arguments, logs / fmt::format("boxes-{}.log", index));
  }
}

HostProgress BoxProcesses::progress() {
  HostProgress total;
  for (Host& host : hosts_) {
    for (const nlohmann::json& line : host.lines.take()) {
      host.progress = HostProgress::from_json(line);
    }
    total.add(host.progress);
  }
  return total;
}

bool BoxProcesses::finished() {
  bool all = true;
  for (Host& host : hosts_) {
    const std::optional<int> code = host.process.exit_code();
    if (code.value_or(0) != 0) {
      throw Error("a box host exited with code {}; {} ends:\n{}", *code, host.log.string(),
                  last_line(host.log));
    }
    all = all && code.has_value();
  }
  return all;
}

}  // namespace kvod::lab
