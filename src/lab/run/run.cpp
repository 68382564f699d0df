#include "lab/run/run.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "base/io/lane_threads.h"
#include "base/os/resources.h"
#include "lab/hosts/films.h"
#include "lab/hosts/run_clock.h"
#include "lab/hosts/tool.h"
#include "lab/run/box_processes.h"
#include "lab/run/faults.h"
#include "lab/run/flash.h"
#include "lab/run/meters.h"
#include "lab/run/private_network.h"

namespace kvod::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToGetHealthy = 120s;
constexpr Seconds kTimeToSeat = 3;      // for the box hosts to start and open their sockets
constexpr Seconds kReportsAreIn = 0.3;  // into each second, the nodes have written the last one

// The run itself, once the cluster is up.
class Run {
 public:
  Run(const Scenario& scenario, const RunOptions& options, const CorePlan& cores,
      cluster::LocalCluster& nodes)
      : scenario_(scenario),
        nodes_(nodes),
        history_(options.out, "nodes"),
        faults_(scenario.faults, nodes, box_host_ips(scenario, options, cores),
                [this](Role role) { return meters_->busiest(role); }) {
    faults_.copy_disks();
    nodes.wait_until_healthy(kTimeToGetHealthy);
    const std::int64_t start = start_in(kTimeToSeat);
    origin_ = origin_of(start);
    meters_.emplace(scenario, nodes, history_, start);
    boxes_.emplace(nodes.cluster(), options, cores, box_host_ips(scenario, options, cores), start);
    say("The run starts at {} and lasts {:.0f} s", start, scenario.duration);
  }

  bool play() {
    const io::StopSignals signals(loop_, [this](Time) { loop_.stop(); });
    watch_timer_.set(at(kReportsAreIn));
    await_fault();
    loop_.run();
    history_.flush();
    return over_;
  }

 private:
  Time at(Seconds t) const { return origin_ + to_duration(t); }
  Seconds now() const { return to_seconds(io::Loop::now() - origin_); }

  void await_fault() {
    fault_timer_.set(faults_.due() < scenario_.duration ? at(faults_.due()) : kNever);
  }

  void take_fault() {
    if (const std::optional<history::Fault> fault = faults_.step([this] { return now(); })) {
      history_.write(*fault);
      say("{:5.0f} s  {} {}{}", fault->t, fault->kind, fault->target.to_string(),
          fault->healed ? " is over" : "");
    }
    await_fault();
  }

  void watch() {
    const Seconds t = now();
    if (const std::vector<cluster::NodeName> crashed = nodes_.take_crashed(); !crashed.empty()) {
      throw Error("{} exited by itself at {:.0f} s:\n{}", crashed[0].to_string(), t,
                  nodes_.log_tail(crashed[0]));
    }
    meters_->read(t);
    const HostProgress progress = boxes_->progress();
    if (t < scenario_.duration + 1) show_progress(t, meters_->streams(Role::kServer), progress);
    over_ = boxes_->finished() && t > scenario_.duration + 1;
    if (over_) loop_.stop();
    watch_timer_.set(at(std::floor(t) + 1 + kReportsAreIn));
  }

  const Scenario& scenario_;
  cluster::LocalCluster& nodes_;
  history::Writer history_;
  Faults faults_;
  Time origin_;
  std::optional<Meters> meters_;
  std::optional<BoxProcesses> boxes_;
  io::Loop loop_;
  io::Timer fault_timer_{loop_, [this](Time) { take_fault(); }};
  io::Timer watch_timer_{loop_, [this](Time) { watch(); }};
  bool over_ = false;
};

// Where film comes too fast to wait for page faults, and this machine has the memory to spare.
bool should_reserve(const Scenario& scenario, const cluster::Budgets& budgets) {
  constexpr double kFastKbps = 4e6;
  constexpr Seconds kServersPool = 2.2;  // for each of its streams
  const int nodes = scenario.cluster.access_nodes;
  const double pools = scenario.cluster.servers * kServersPool *
                       bytes_per_s(budgets.kbps_of(cluster::Role::kServer));
  const std::size_t memory = os::allowed_memory_bytes();
  return scenario.viewers() * budgets.bitrate_kbps / nodes > kFastKbps &&
         nodes * budgets.synch_buffer_bytes() + pools < 0.7 * memory;
}

// The words before a node's command, which put it on its cores and in its network.
std::vector<std::string> prefix_of(cluster::NodeName node, const PrivateNetwork& network,
                                   const CorePlan& cores) {
  std::vector<std::string> words = cores.confinement(parse_role(cluster::facts_of(node.role).name));
  if (node.role == cluster::Role::kStore) {
    std::ranges::copy(network.entrance(lab_name(node).index), std::back_inserter(words));
  }
  return words;
}

bool run_on(const cluster::Cluster& cluster, const PrivateNetwork& network, const CorePlan& cores,
            const Scenario& scenario, const RunOptions& options) {
  cluster::LocalCluster nodes(cluster);
  for (const cluster::Node& node : cluster.nodes) {
    nodes.wrap(node.name, prefix_of(node.name, network, cores));
  }
  say("Starting {} nodes, which log to {}", cluster.nodes.size(),
      cluster.log_file({}).parent_path().string());
  nodes.start_all();
  nodes.wait_until_healthy(kTimeToGetHealthy);
  if (!scenario.films.empty()) say("Ingesting {} films", scenario.films.size());
  ingest_films(scenario, cluster);
  const Audience audience(scenario, ranked_catalog(scenario, cluster));
  preload_flash(audience, cluster);
  history::Facts facts = facts_of_run(scenario, cluster, audience.catalog());
  facts.cores = cores.is_all_shared() ? os::count_processors() : 0;
  history::begin_run(options.out, facts);
  return Run(scenario, options, cores, nodes).play();
}

}  // namespace

bool run_scenario(const Scenario& scenario, const RunOptions& options) {
  const CorePlan cores(options.cores, allowed_core_numbers(), options.relays > 0);
  const PrivateNetwork network(scenario.cluster);
  const std::filesystem::path folder = options.out / "cluster-under-test";
  std::filesystem::remove_all(folder);
  cluster::Cluster cluster =
      lay_out(scenario, PrivateNetwork::machines(scenario.cluster, options.relays), folder);
  cluster.gro = options.gro;
  cluster.reserve_buffer = should_reserve(scenario, cluster.budgets);

  const absl::Cleanup free_disks = [&] {
    std::error_code left_behind;
    std::filesystem::remove_all(folder / "disks", left_behind);
  };
  return run_on(cluster, network, cores, scenario, options);
}

}  // namespace kvod::lab
