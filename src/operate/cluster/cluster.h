#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/address.h"
#include "base/core/directory.h"
#include "base/core/service_group.h"
#include "lab/line/impairment.h"
#include "service/store/store_config.h"

// What the cluster file says. Every node and every operator's command reads the same one.
namespace kvod::cluster {

enum class Role : std::uint8_t { kStore, kServer, kAccess, kGateway, kRelay, kRecorder, kApi };

struct RoleFacts {
  Role role;
  std::string_view name;  // of its command, and of its list in the cluster file
  std::uint16_t default_port;
  std::uint16_t ports;  // how many it takes, from its address's own on
};
inline constexpr std::array kRoles{
    RoleFacts{Role::kStore, "store", 7400, 3},   RoleFacts{Role::kServer, "server", 7410, 3},
    RoleFacts{Role::kAccess, "access", 7420, 2}, RoleFacts{Role::kGateway, "gateway", 7554, 2},
    RoleFacts{Role::kRelay, "relay", 7440, 1},   RoleFacts{Role::kRecorder, "recorder", 7450, 2},
    RoleFacts{Role::kApi, "api", 7600, 1},
};
constexpr const RoleFacts& facts_of(Role role) { return kRoles[raw(role)]; }
constexpr bool has_a_folder(Role role) { return role != Role::kRelay; }

// Written "server:3". Numbers count from 0 within a role, and are the ServerId or AccessId.
struct NodeName {
  Role role = Role::kServer;
  std::uint32_t id = 0;

  static NodeName parse(std::string_view text);  // throws UsageError
  std::string to_string() const;
  std::string file_name() const;  // "server-3"
  auto operator<=>(const NodeName&) const = default;
};

// Where an access node keeps the most watched titles.
struct Flash {
  std::filesystem::path folder;  // absolute
  double size_gb = 0;

  double bytes() const { return size_gb * 1e9; }
};

struct Node {
  NodeName name;
  // Servers and access nodes: UDP. Store members: TCP for
  // clients. Gateways: TCP for RTSP. Relays: UDP. API nodes: TCP.
  Address address;
  // TCP, on the next port. Servers, access nodes and recorders: administration. Store members:
  // their peers. Gateways: the web site.
  Address second_address() const {
    return {address.ip, static_cast<std::uint16_t>(address.port + 1)};
  }
  // Where it answers /health.
  Address health_address() const {
    return facts_of(name.role).ports == 1 ? address : second_address();
  }
  std::filesystem::path folder;   // absolute; all that the node keeps on disk
  std::string hub;                // of an access node or gateway: its boxes reach only that hub
  std::string site;               // the nodes of one may fail together; may be empty
  std::optional<double> streams;  // its own budget, in place of its role's
  std::optional<Flash> flash;
  // Of a gateway or an API node that serves HTTPS: absolute, in PEM. Otherwise empty.
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  // Lets a gateway send RTSP's film by UDP, which some cable boxes need. It is off because RTP has
  // no repair, so turn it on only for a network that loses nothing. See journal/rtsp-by-tcp.md.
  bool rtsp_udp = false;
  // Lets a gateway serve other machines without TLS. It is off because a listener could take their
  // tokens. Turn it on for RTSP in a network of your own, or behind a proxy that ends TLS. See
  // journal/bug-tokens-cross-the-network-in-the-clear.md.
  bool clear_tokens = false;
  // How a gateway's players reach its web site, such as "https://tv.example/films". It has no slash
  // at its end, and is empty if the entry gives none.
  std::string public_url;
  std::uint32_t group = 0;                   // of a store member
  std::vector<std::filesystem::path> inbox;  // absolute; the folders that an API node ingests from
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
  static constexpr double kFewestStreams = 1;
  static constexpr double kMostStreams = 1e7;

  double bitrate_kbps = 6000;  // of one stream
  double server_streams = 750;
  double access_streams = 4200;
  Seconds synch_buffer_s = 183'000;
  Seconds box_buffer_s = 44;
  std::optional<double> max_bitrate_kbps;  // of one title, if that is not one stream

  bool operator==(const Budgets&) const = default;

  // The most film that one server, or one access node, sends.
  double kbps_of(Role role) const {
    return bitrate_kbps * (role == Role::kServer ? server_streams : access_streams);
  }
  std::size_t synch_buffer_bytes() const {
    return static_cast<std::size_t>(synch_buffer_s * bitrate_kbps * 125);
  }
};

// Films that every server makes as they are read.
struct GeneratedCatalog {
  std::uint64_t seed = 1;
  std::uint32_t titles = 0;
  Seconds shortest_s = 5400;
  Seconds longest_s = 9000;
  int fps = 25;
  std::vector<int> copies;    // of the first titles
  std::vector<double> rates;  // in streams, dealt to the titles in turn
  Seconds borrow_s = 0;
};

// For test runs. Nodes apply `core` to all that they hear from other nodes, take each hop's shared
// loss out of their own multicast, and write each second's figures to their usage file. They hear
// nothing from the addresses in their deaf file, one a line. The rest of `plant` is applied where
// the boxes are, in both directions.
struct Emulation {
  std::uint64_t seed = 1;
  line::Impairment core;
  line::Impairment plant;
};

struct Cluster {
  std::filesystem::path file;  // absolute; where it was read from, or is to be written
  std::filesystem::path keys;  // absolute; the file of the cluster's credentials
  Budgets budgets;
  Hop core{.first_group = {0xEF400000, 7430}};   // 239.64.0.0
  Hop plant{.first_group = {0xEF800100, 7431}};  // 239.128.1.0
  std::optional<int> lanes;  // threads that send film, on each node; none: as its budget needs
  std::optional<int> receive_workers;  // on each access node; none: as its budget needs
  int nap_ms = 1;                      // for which a node that has caught up lets work gather
  bool reserve_buffer = false;         // access nodes take their memory before they serve
  bool gro = true;
  Seconds gone_after_s = 600;  // a node that is silent for this long gives up its films
  std::string time_zone;       // of licences that give none; may be empty
  bool site_room = true;       // room is kept for the loss of a site, and not only of a machine
  std::vector<Node> nodes;     // ordered by name
  std::vector<ServiceGroup> service_groups;
  store::Retention keep;
  GeneratedCatalog generated;
  std::optional<Emulation> emulation;

  Duration nap() const { return std::chrono::milliseconds(nap_ms); }
  const Node& node(NodeName name) const;  // throws UsageError if there is none
  std::vector<Node> all(Role role) const;
  std::vector<Node> streaming_nodes() const;  // the servers, then the access nodes

  // The same cluster, with that node's own budget as its role's.
  Cluster as_run_by(NodeName name) const;

  GroupRange groups(NodeName sender) const;  // never holds the beacon
  Address beacon(NodeName access_node) const;
  std::vector<Address> relays() const;  // none: the network has multicast of its own
  // Its servers and access nodes, with no titles yet.
  Directory directory() const;

  // Beside the cluster file rather than in the node's folder, so that they survive its disk.
  std::filesystem::path log_file(NodeName name) const;
  std::filesystem::path usage_file(NodeName name) const;
  std::filesystem::path deaf_file(NodeName name) const;
  std::filesystem::path pid_file(NodeName name) const;
};

// "10.0.0.1:7410", or with no port. Empty if it is neither.
std::optional<Address> parse_address(std::string_view text, std::uint16_t default_port);

// Where `kvod up` keeps its cluster: $XDG_STATE_HOME/kvod, or ~/.local/state/kvod.
std::filesystem::path default_state_folder();

// Reads and validates `path`: a cluster file, or a folder with a cluster.toml. If `path` is empty
// it is $KVOD_CLUSTER, or else the default state folder. Throws UsageError.
Cluster load(const std::filesystem::path& path = {});
// The same for text that is to be that file's.
Cluster parse(std::string_view text, const std::filesystem::path& file);
// Writes `cluster.file`, making its folder.
void save(const Cluster& cluster);

}  // namespace kvod::cluster
