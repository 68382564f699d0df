#include "operate/cluster/cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <cstdlib>

#include "base/core/error.h"

namespace kvod::cluster {
namespace {

std::filesystem::path run_file(const Cluster& cluster, NodeName name, std::string_view extension) {
  return cluster.file.parent_path() / "run" / fmt::format("{}.{}", name.file_name(), extension);
}

// A node's run of groups. An access node's beacon is the first.
GroupRange run_of(const Cluster& cluster, NodeName sender) {
  const Hop& hop = sender.role == Role::kServer ? cluster.core : cluster.plant;
  return {GroupRange{hop.first_group}[sender.id * hop.groups_per_node], hop.groups_per_node};
}

}  // namespace

NodeName NodeName::parse(std::string_view text) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(text), absl::MaxSplits(':', 1));
  const auto* facts = std::ranges::find(kRoles, parts.first, &RoleFacts::name);
  std::uint32_t id = 0;
  if (facts == kRoles.end() || !absl::SimpleAtoi(parts.second, &id)) {
    throw UsageError("\"{}\" is not a node's name, such as server:0 or access:1", text);
  }
  return {facts->role, id};
}

std::string NodeName::to_string() const { return fmt::format("{}:{}", facts_of(role).name, id); }
std::string NodeName::file_name() const { return fmt::format("{}-{}", facts_of(role).name, id); }

const Node& Cluster::node(NodeName name) const {
  const auto found = std::ranges::find(nodes, name, &Node::name);
  if (found == nodes.end()) throw UsageError("{} has no {}", file.string(), name.to_string());
  return *found;
}

std::vector<Node> Cluster::all(Role role) const {
  std::vector<Node> result = nodes;
  std::erase_if(result, [&](const Node& node) { return node.name.role != role; });
  return result;
}

std::vector<Node> Cluster::streaming_nodes() const {
  std::vector<Node> result = all(Role::kServer);
  std::ranges::copy(all(Role::kAccess), std::back_inserter(result));
  return result;
}

Cluster Cluster::as_run_by(NodeName name) const {
  Cluster own = *this;
  double& streams =
      name.role == Role::kServer ? own.budgets.server_streams : own.budgets.access_streams;
  streams = node(name).streams.value_or(streams);
  return own;
}

GroupRange Cluster::groups(NodeName sender) const {
  const GroupRange run = run_of(*this, sender);
  return {run[1], run.count - 1};
}

Address Cluster::beacon(NodeName access_node) const { return run_of(*this, access_node).first; }

std::vector<Address> Cluster::relays() const {
  std::vector<Address> result;
  for (const Node& node : all(Role::kRelay)) result.push_back(node.address);
  return result;
}

Directory Cluster::directory() const {
  Directory result;
  result.site_room = site_room;
  for (const Node& node : all(Role::kServer)) {
    result.servers[ServerId{node.name.id}] = node.address;
    if (!node.site.empty()) result.sites[ServerId{node.name.id}] = node.site;
  }
  for (const Node& node : all(Role::kAccess)) {
    result.access_nodes[AccessId{node.name.id}] = {node.address, beacon(node.name), node.hub,
                                                   node.site};
  }
  return result;
}

std::filesystem::path Cluster::log_file(NodeName name) const {
  return run_file(*this, name, "log");
}
std::filesystem::path Cluster::usage_file(NodeName name) const {
  return run_file(*this, name, "usage.jsonl");
}
std::filesystem::path Cluster::deaf_file(NodeName name) const {
  return run_file(*this, name, "deaf");
}
std::filesystem::path Cluster::pid_file(NodeName name) const {
  return run_file(*this, name, "pid");
}

std::optional<Address> parse_address(std::string_view text, std::uint16_t default_port) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ':');
  in_addr ip{};
  std::uint32_t port = default_port;
  if (parts.size() > 2 || inet_pton(AF_INET, parts[0].c_str(), &ip) != 1 ||
      (parts.size() == 2 && !absl::SimpleAtoi(parts[1], &port)) || port > 0xFFFF) {
    return std::nullopt;
  }
  return Address{ntohl(ip.s_addr), static_cast<std::uint16_t>(port)};
}

std::filesystem::path default_state_folder() {
  const char* state = std::getenv("XDG_STATE_HOME");
  if (state != nullptr && *state == '/') return std::filesystem::path(state) / "kvod";
  const char* home = std::getenv("HOME");
  if (home == nullptr) throw UsageError("HOME is not set, so name the cluster's folder");
  return std::filesystem::path(home) / ".local/state/kvod";
}

}  // namespace kvod::cluster
