#include "lab/hosts/layout.h"

#include <netdb.h>

#include <map>

#include "base/config/table.h"
#include "base/io/socket.h"
#include "lab/scenario/service_group_map.h"
#include "service/flash/folder/track_folder.h"

namespace kvod::lab {
namespace {

std::vector<std::uint32_t> read_hosts(config::Table& table, std::string_view key, bool required) {
  std::vector<std::uint32_t> ips;
  for (const std::string& host : table.texts(key)) {
    const addrinfo hints{.ai_family = AF_INET};
    addrinfo* found = nullptr;
    if (const int failure = getaddrinfo(host.c_str(), nullptr, &hints, &found); failure != 0) {
      table.reject(key, fmt::format("cannot find \"{}\": {}", host, gai_strerror(failure)));
    }
    ips.push_back(io::to_address(*reinterpret_cast<const sockaddr_in*>(found->ai_addr)).ip);
    freeaddrinfo(found);
  }
  if (required && ips.empty()) table.reject(key, "must list at least one machine");
  return ips;
}

// Debian's /etc/hosts gives a machine's own name as 127.0.1.1, which no other machine can reach.
void refuse_mixed_loopback(const Machines& machines, const std::filesystem::path& file) {
  std::vector<std::uint32_t> ips;
  for (const auto* role :
       {&machines.store, &machines.servers, &machines.access, &machines.relays}) {
    ips.insert(ips.end(), role->begin(), role->end());
  }
  const auto is_loopback = [](std::uint32_t ip) { return ip >> 24 == IN_LOOPBACKNET; };
  const auto loopback = std::ranges::find_if(ips, is_loopback);
  if (loopback == ips.end() || std::ranges::all_of(ips, is_loopback)) return;
  throw UsageError(
      "{}: one machine is at {}, a loopback address that the others cannot reach; if that is this "
      "one's own name in /etc/hosts, list its address on the network instead",
      file.string(), Address{*loopback}.host());
}

// With few bytes to move, being woken is most of what a node costs.
void wake_less_if_thin(cluster::Cluster& cluster) {
  constexpr double kThinKbps = 1'000'000;
  constexpr std::size_t kFewNodes = 12;
  if (cluster.budgets.kbps_of(cluster::Role::kAccess) >= kThinKbps) return;
  cluster.receive_workers = 1;
  if (cluster.streaming_nodes().size() <= kFewNodes) return;
  cluster.receive_workers = 0;
  cluster.nap_ms = 6;
}

}  // namespace

Machines read_machines(const std::filesystem::path& file) {
  const toml::table document = config::parse_file(file);
  config::Table table(document);
  Machines machines{.store = read_hosts(table, "store", true),
                    .servers = read_hosts(table, "servers", true),
                    .access = read_hosts(table, "access", true),
                    .relays = read_hosts(table, "relays", false)};
  table.finish();
  refuse_mixed_loopback(machines, file);
  return machines;
}

cluster::Cluster lay_out(const Scenario& scenario, const Machines& machines,
                         const std::filesystem::path& folder) {
  const std::filesystem::path root = std::filesystem::absolute(folder).lexically_normal();
  const ClusterSpec& spec = scenario.cluster;
  const media::CatalogSpec& films = scenario.catalog;
  cluster::Cluster cluster{
      .file = root / "cluster.toml",
      .keys = root / "keys.toml",
      .budgets = {static_cast<double>(films.bitrate_kbps), spec.server_streams, spec.access_streams,
                  spec.synch_buffer, spec.box_buffer},
      .generated = {films.seed, static_cast<std::uint32_t>(films.titles), films.shortest,
                    films.longest, films.fps, films.copies, films.rates, films.borrow},
      .emulation =
          cluster::Emulation{scenario.seed, scenario.network.core, scenario.network.plant}};

  std::map<std::uint32_t, std::uint16_t> next_ports;  // by machine
  const auto deal = [&](cluster::Role role, const std::vector<std::uint32_t>& ips,
                        std::size_t count) {
    constexpr std::uint16_t kFirstPort = 7500;  // above those of the multicast groups
    for (std::uint32_t id = 0; id < count; ++id) {
      const cluster::NodeName name{role, id};
      const std::uint32_t ip = ips[id % ips.size()];
      std::uint16_t& port = next_ports.try_emplace(ip, kFirstPort).first->second;
      cluster.nodes.push_back({name, {ip, port}, root / "disks" / name.file_name()});
      if (role == cluster::Role::kStore) {
        cluster.nodes.back().group = id / ClusterSpec::kStoreMembers;
      }
      if (role == cluster::Role::kAccess && spec.hub_size > 0) {
        cluster.nodes.back().hub = std::to_string(spec.hub_of(static_cast<int>(id)));
      }
      if (role == cluster::Role::kAccess && spec.flash > 0) {
        const double bytes = spec.flash * flash::stored_bytes_per_s(scenario.stream_bytes_per_s());
        cluster.nodes.back().flash = {cluster.nodes.back().folder / "flash", bytes / 1e9};
      }
      port += cluster::facts_of(role).ports;
    }
  };
  deal(cluster::Role::kStore, machines.store, ClusterSpec::kStoreMembers * spec.all_store_groups());
  deal(cluster::Role::kServer, machines.servers, spec.servers);
  deal(cluster::Role::kAccess, machines.access, spec.access_nodes);
  deal(cluster::Role::kRelay, machines.relays, machines.relays.size());
  for (cluster::Node& node : cluster.nodes) {
    if (node.name.role == cluster::Role::kRelay) continue;
    if (const auto site = spec.site_of(lab_name(node.name))) node.site = std::to_string(*site);
  }
  cluster.site_room = spec.site_room;
  cluster.lanes = spec.lanes;
  cluster.service_groups = ServiceGroupMap(scenario).groups();
  wake_less_if_thin(cluster);
  return cluster;
}

cluster::Role cluster_role(Role role) { return cluster_name({role}).role; }
cluster::NodeName cluster_name(NodeName name) { return cluster::NodeName::parse(name.to_string()); }

NodeName lab_name(cluster::NodeName name) {
  if (name.role == cluster::Role::kStore) name.id %= ClusterSpec::kStoreMembers;
  return NodeName::parse(name.to_string()).value();
}

std::vector<cluster::NodeName> processes_of(const cluster::Cluster& cluster, NodeName name) {
  std::vector<cluster::NodeName> processes;
  for (const cluster::Node& node : cluster.all(cluster_role(name.role))) {
    if (lab_name(node.name) == name) processes.push_back(node.name);
  }
  return processes;
}

}  // namespace kvod::lab
