#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/address.h"
#include "core/directory.h"
#include "line/impairment.h"

// What the cluster file says. Every node and every operator's command reads the same one.
namespace kvod::cluster {

enum class Role : std::uint8_t { kStore, kServer, kAccess, kGateway };

// Written "server:3". Numbers count from 0 within a role, and are the ServerId or AccessId.
struct NodeName {
  Role role = Role::kServer;
  std::uint32_t id = 0;

  static NodeName parse(std::string_view text);  // throws UsageError
  std::string to_string() const;
  auto operator<=>(const NodeName&) const = default;
};

struct Node {
  NodeName name;
  // Servers and access nodes: UDP. Store members: TCP for clients. Gateways: TCP for RTSP.
  Address address;
  // TCP, on the next port. Servers and access nodes: administration. Store members: their peers.
  // Gateways: the web site.
  Address second_address() const {
    return {address.ip, static_cast<std::uint16_t>(address.port + 1)};
  }
  // TCP, on the port after that: a server's films, for ingest and for its peers.
  Address third_address() const {
    return {address.ip, static_cast<std::uint16_t>(address.port + 2)};
  }
  std::filesystem::path folder;  // absolute; all that the node keeps on disk
};

// The core (servers to access nodes) or the plant (access nodes to boxes).
struct Hop {
  Address first_group;  // node N sends to the N-th run of `groups_per_node` from here
  std::uint32_t groups_per_node = 8192;
  std::string interface;  // empty: the one with the node's own address
  int ttl = 16;
  int dscp = 34;  // AF41, for video
};

struct Budgets {
  double bitrate_kbps = 6000;  // of one stream
  double server_streams = 750;
  double access_streams = 4200;
  Seconds synch_buffer_s = 183'000;
  Seconds box_buffer_s = 44;
};

// Films that every server makes as they are read, at the budgets' bit rate.
struct GeneratedCatalog {
  std::uint64_t seed = 1;
  std::uint32_t titles = 0;
  Seconds shortest_s = 5400;
  Seconds longest_s = 9000;
  int fps = 25;
};

// For test runs. Nodes apply `core` to all that they hear from other nodes, take each hop's shared
// loss out of their own multicast, and write each second's figures to their usage file. The rest
// of `plant` is applied where the boxes are, in both directions.
struct Emulation {
  std::uint64_t seed = 1;
  line::Impairment core;
  line::Impairment plant;
};

struct Cluster {
  std::filesystem::path file;  // absolute; where it was read from, or is to be written
  std::filesystem::path keys;  // absolute; the folder of the cluster's credentials
  Budgets budgets;
  Hop core;
  Hop plant;
  int send_workers = 2;  // threads, on each server and access node
  bool gro = true;
  std::vector<Node> nodes;  // ordered by name
  GeneratedCatalog generated;
  std::optional<Emulation> emulation;

  const Node& node(NodeName name) const;  // throws UsageError if there is none
  std::vector<Node> all(Role role) const;

  GroupRange groups(NodeName sender) const;  // never holds the beacon
  Address beacon(NodeName access_node) const;
  // Its servers and access nodes, with no titles yet.
  Directory directory() const;

  // Beside the cluster file rather than in the node's folder, so that they survive its disk.
  std::filesystem::path log_file(NodeName name) const;
  std::filesystem::path usage_file(NodeName name) const;
};

// Where `kvod up` keeps its cluster: $XDG_STATE_HOME/kvod, or ~/.local/state/kvod.
std::filesystem::path default_state_folder();

// Reads and validates `path`: a cluster file, or a folder with a cluster.toml. If `path` is empty
// it is $KVOD_CLUSTER, or else the default state folder. Throws UsageError.
Cluster load(const std::filesystem::path& path = {});
// Writes `cluster.file`, making its folder.
void save(const Cluster& cluster);

}  // namespace kvod::cluster
