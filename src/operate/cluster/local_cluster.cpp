#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/io/loop.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/local.h"
#include "service/store/etcd/health.h"

namespace kvod::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToStop = 3s;
constexpr Duration kTimeToStopAlone = 30s;
constexpr std::streamoff kLogTailBytes = 2000;

std::optional<NodeName> find_unhealthy(const Cluster& cluster) {
  for (const store::StoreConfig& group : store_config(cluster).groups()) {
    for (const store::MemberHealth& member : store::probe_members(group)) {
      if (!member.serves()) return NodeName{Role::kStore, member.number};
    }
  }
  for (const Role role :
       {Role::kServer, Role::kAccess, Role::kGateway, Role::kRecorder, Role::kApi}) {
    for (const Node& node : cluster.all(role)) {
      if (!is_healthy(node)) return node.name;
    }
  }
  return std::nullopt;
}

}  // namespace

LocalCluster::LocalCluster(Cluster cluster, std::filesystem::path program)
    : cluster_(std::move(cluster)), program_(std::move(program)) {
  if (!std::filesystem::exists(cluster_.file)) save(cluster_);
  make_keys(cluster_);
}

// The store goes last, so that nobody spends its final moments retrying it.
LocalCluster::~LocalCluster() {
  for (const bool store : {false, true}) {
    std::vector<Process*> stopping;
    for (const auto& [name, process] : running_) {
      if ((name.role == Role::kStore) == store) stopping.push_back(process.get());
    }
    for (Process* process : stopping) {
      process->signal(SIGTERM);
      process->signal(SIGCONT);
    }
    const Time give_up = io::Loop::now() + kTimeToStop;
    for (Process* process : stopping) process->wait(give_up - io::Loop::now());
  }
  while (!running_.empty()) forget(running_.begin()->first);
}

void LocalCluster::wrap(NodeName name, std::vector<std::string> prefix) {
  prefixes_[name] = std::move(prefix);
}

void LocalCluster::start_all() {
  for (const Node& node : cluster_.nodes) start(node.name);
}

void LocalCluster::wait_until_healthy(Duration patience) {
  const Time give_up = io::Loop::now() + patience;
  while (const std::optional<NodeName> waiting = find_unhealthy(cluster_)) {
    if (const std::vector<NodeName> crashed = take_crashed(); !crashed.empty()) {
      throw Error("{} has exited:\n{}", crashed[0].to_string(), log_tail(crashed[0]));
    }
    if (io::Loop::now() > give_up) {
      throw Error("{} is not healthy after {:.0f} s:\n{}", waiting->to_string(),
                  to_seconds(patience), log_tail(*waiting));
    }
    std::this_thread::sleep_for(100ms);
  }
}

void LocalCluster::start(NodeName name) {
  if (running_.contains(name)) return;
  std::vector<std::string> arguments = prefixes_[name];
  arguments.insert(arguments.end(), {program_, std::string(facts_of(name.role).name), "--cluster",
                                     cluster_.file, "--id", std::to_string(name.id)});
  auto process = std::make_unique<Process>(arguments, cluster_.log_file(name));
  std::ofstream(cluster_.pid_file(name)) << process->pid() << '\n';
  running_[name] = std::move(process);
}

void LocalCluster::kill(NodeName name) {
  if (running_.contains(name)) forget(name);
}

void LocalCluster::stop(NodeName name) {
  if (!running_.contains(name)) return;
  running_[name]->signal(SIGTERM);
  running_[name]->wait(kTimeToStopAlone);
  forget(name);
}

void LocalCluster::pause(NodeName name) {
  if (running_.contains(name)) running_[name]->signal(SIGSTOP);
}

void LocalCluster::wake(NodeName name) {
  if (running_.contains(name)) running_[name]->signal(SIGCONT);
}

std::vector<NodeName> LocalCluster::take_crashed() {
  std::vector<NodeName> crashed;
  for (const auto& [name, process] : running_) {
    if (process->exit_code()) crashed.push_back(name);
  }
  for (const NodeName name : crashed) forget(name);
  return crashed;
}

std::string LocalCluster::log_tail(NodeName name) const {
  std::ifstream log(cluster_.log_file(name), std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kLogTailBytes));
  return {std::istreambuf_iterator<char>(log), {}};
}

Seconds LocalCluster::cpu_time(NodeName name) {
  return past_cpu_time_[name] + (running_.contains(name) ? running_[name]->cpu_time() : 0);
}

void LocalCluster::forget(NodeName name) {
  past_cpu_time_[name] = cpu_time(name);
  running_.erase(name);
  std::error_code already_gone;
  std::filesystem::remove(cluster_.pid_file(name), already_gone);
}

}  // namespace kvod::cluster
