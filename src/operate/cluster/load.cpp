#include <absl/time/time.h>

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <map>
#include <regex>

#include "base/config/table.h"
#include "base/core/error.h"
#include "film/media/generated.h"
#include "operate/cluster/cluster.h"
#include "operate/cluster/service_groups.h"
#include "service/store/known_groups.h"

namespace kvod::cluster {
namespace {

namespace fs = std::filesystem;
using config::Table;

constexpr std::int64_t kMaxId = 9'999;
constexpr std::uint32_t kFirstRoutedGroup = 0xE0000100;  // below it are link-local control groups
constexpr std::uint64_t kEndOfGroups = 0xF0000000;

fs::path read_path(Table& table, std::string_view key, const fs::path& base,
                   const std::string& fallback) {
  const std::string text = table.text(key, fallback);
  if (text.empty()) table.reject(key, "must not be empty");
  return (base / text).lexically_normal();
}

std::uint64_t read_seed(Table& table) {
  using Limits = std::numeric_limits<std::int64_t>;
  return table.integer("seed", Limits::min(), Limits::max(), 1);
}

Budgets read_budgets(Table table) {
  Budgets budgets;
  budgets.bitrate_kbps = table.number("bitrate_kbps", 1, 100'000, budgets.bitrate_kbps);
  if (const double most = table.number("max_bitrate_kbps", 1, 100'000, budgets.bitrate_kbps);
      most != budgets.bitrate_kbps) {
    budgets.max_bitrate_kbps = most;
  }
  budgets.server_streams = table.number("server_streams", Budgets::kFewestStreams,
                                        Budgets::kMostStreams, budgets.server_streams);
  budgets.access_streams = table.number("access_streams", Budgets::kFewestStreams,
                                        Budgets::kMostStreams, budgets.access_streams);
  budgets.synch_buffer_s = table.number("synch_buffer_s", 1, 1e9, budgets.synch_buffer_s);
  budgets.box_buffer_s = table.number("box_buffer_s", 4, 1e5, budgets.box_buffer_s);
  table.finish();
  return budgets;
}

store::Retention read_retention(Table table) {
  store::Retention keep;
  keep.records_days = table.number("records_days", 1e-5, 3660, keep.records_days);
  keep.positions_days = table.number("positions_days", 0, 36'600, keep.positions_days);
  table.finish();
  return keep;
}

// One past the last group that `senders` use.
std::uint64_t end_of_groups(const Hop& hop, const std::vector<Node>& senders) {
  return hop.first_group.ip + std::uint64_t{hop.groups_per_node} * (senders.back().name.id + 1);
}

Hop read_hop(Table table, Hop hop, const std::vector<Node>& senders) {
  const std::optional<Address> first =
      parse_address(table.text("first_group", hop.first_group.to_string()), hop.first_group.port);
  if (!first || !first->is_multicast() || first->ip < kFirstRoutedGroup || first->port == 0) {
    table.reject("first_group", "must be a multicast address from 224.0.1.0 on, like 239.64.0.0");
  }
  hop.first_group = *first;
  hop.groups_per_node = table.integer("groups_per_node", 16, 1 << 20, hop.groups_per_node);
  const std::uint64_t end = end_of_groups(hop, senders);
  if (end > kEndOfGroups || !GroupRange{*first}[end - first->ip - 1].is_multicast()) {
    table.reject("first_group", fmt::format("leaves no room below 240.0.0.0 for the groups of {}",
                                            senders.back().name.to_string()));
  }
  hop.interface = table.text("interface", "");
  hop.ttl = table.integer("ttl", 0, 255, hop.ttl);
  hop.dscp = table.integer("dscp", 0, 63, hop.dscp);
  table.finish();
  return hop;
}

void read_hops(Table& root, Cluster& cluster) {
  const std::vector<Node> servers = cluster.all(Role::kServer);
  const std::vector<Node> access_nodes = cluster.all(Role::kAccess);
  cluster.core = read_hop(root.table("core"), cluster.core, servers);
  cluster.plant = read_hop(root.table("plant"), cluster.plant, access_nodes);
  if (cluster.core.first_group.ip < end_of_groups(cluster.plant, access_nodes) &&
      cluster.plant.first_group.ip < end_of_groups(cluster.core, servers)) {
    root.reject("plant.first_group", "the plant's groups overlap the core's");
  }
}

Flash read_flash(Table table, const Node& node) {
  const Flash flash{read_path(table, "folder", node.folder, "flash"),
                    table.number("size_gb", 1e-9, 1e9)};
  table.finish();
  return flash;
}

// Its prefix needs no escapes, so it is the same in a URL and in a request's path.
std::string read_public_url(Table& table) {
  constexpr std::size_t kLongest = 256;
  static const std::regex kForm(
      R"((https?://(?:[-\w.]+|\[[\da-fA-F:.]+\])(?::\d{1,5})?(?:/(?!\.\.?(?:/|$))[-\w.~]+)*)/?)");
  const std::string text = table.text("public_url");
  std::smatch parts;
  if (text.size() > kLongest || !std::regex_match(text, parts, kForm)) {
    table.reject("public_url",
                 "must be like https://tv.example or https://tv.example:8443/films, with only "
                 "letters, digits and -._~ in each part of its path");
  }
  return parts.str(1);
}

// `rack` is the older name of a server's site.
std::string read_site(Table& table, Role role) {
  constexpr std::size_t kLongest = 256;
  if (role == Role::kServer && table.has("rack")) {
    if (table.has("site")) table.reject("rack", "is the older name of `site`, so give only that");
    return table.text("rack");
  }
  std::string site = table.text("site", "");
  if (site.size() > kLongest) table.reject("site", fmt::format("is over {} bytes", kLongest));
  return site;
}

std::vector<fs::path> read_inbox(Table& table, const fs::path& state) {
  std::vector<fs::path> folders;
  for (const std::string& folder : table.texts("inbox")) {
    if (folder.empty()) table.reject("inbox", "must not have an empty name");
    folders.push_back((state / folder).lexically_normal());
  }
  return folders;
}

Node read_node(Table& table, const RoleFacts& facts, const fs::path& state) {
  const NodeName name{facts.role, static_cast<std::uint32_t>(table.integer("id", 0, kMaxId))};
  const std::optional<Address> address = parse_address(table.text("address"), facts.default_port);
  if (!address || address->ip == 0 || address->ip >> 28 >= 0xE) {
    table.reject("address",
                 "must be the machine's own IPv4 address, like 10.0.0.1 or 10.0.0.1:7410");
  }
  if (address->port == 0 || address->port + facts.ports > 0x10000) {
    table.reject("address", fmt::format("its port must be from 1 to {}", 0x10000 - facts.ports));
  }
  Node node{name, *address, read_path(table, "folder", state, name.file_name())};
  if (facts.role == Role::kAccess || facts.role == Role::kGateway) node.hub = table.text("hub", "");
  if (facts.role == Role::kGateway) {
    node.rtsp_udp = table.boolean("rtsp_udp", node.rtsp_udp);
    node.clear_tokens = table.boolean("clear_tokens", node.clear_tokens);
    if (table.has("public_url")) node.public_url = read_public_url(table);
  }
  if (facts.role == Role::kAccess && table.has("flash")) {
    node.flash = read_flash(table.table("flash"), node);
  }
  node.site = read_site(table, facts.role);
  if (facts.role == Role::kStore) {
    node.group = table.integer("group", 0, store::KnownGroups::kMost - 1, 0);
  }
  if ((facts.role == Role::kServer || facts.role == Role::kAccess) && table.has("streams")) {
    node.streams = table.number("streams", Budgets::kFewestStreams, Budgets::kMostStreams);
  }
  if (facts.role == Role::kApi) node.inbox = read_inbox(table, state);
  if ((facts.role == Role::kGateway || facts.role == Role::kApi) &&
      !table.text("certificate", "").empty()) {
    node.certificate = read_path(table, "certificate", state, "");
    node.private_key = read_path(table, "private_key", state, node.certificate);
  }
  table.finish();
  return node;
}

void read_nodes(Table& root, Cluster& cluster) {
  const fs::path state = read_path(root, "state", cluster.file.parent_path(), ".");
  std::map<Address, NodeName> ports;
  std::map<NodeName, Node> nodes;
  bool names_racks = false;
  for (const RoleFacts& facts : kRoles) {
    for (Table& table : root.tables(facts.name)) {
      const Node node = read_node(table, facts, state);
      names_racks |= table.has("rack");
      if (!nodes.emplace(node.name, node).second) table.reject("id", "is used twice");
      for (Address port = node.address; std::uint16_t(port.port - node.address.port) < facts.ports;
           ++port.port) {
        if (const auto [owner, fresh] = ports.emplace(port, node.name); !fresh) {
          table.reject("address", fmt::format("needs {}, which {} has", port.to_string(),
                                              owner->second.to_string()));
        }
      }
    }
  }
  for (const auto& [name, node] : nodes) cluster.nodes.push_back(node);
  // Clusters with racks were sized for the loss of one machine.
  cluster.site_room = root.boolean("site_room", !names_racks);
}

void check_store(const Table& root, const std::vector<Node>& members) {
  const std::uint32_t last_group = std::ranges::max(members, {}, &Node::group).group;
  if (last_group == 0 && ((members.size() != 3 && members.size() != 1) ||
                          members.back().name.id != members.size() - 1)) {
    root.reject("store",
                "must have three members, with the ids 0, 1 and 2, or member 0 alone; "
                "further members need a `group`");
  }
  for (std::uint32_t group = 0; group <= last_group; ++group) {
    const auto size = std::ranges::count(members, group, &Node::group);
    if (size == 3 || size == 1) continue;
    root.reject("store", fmt::format("group {} has {} members, and every group from 0 to {} must "
                                     "have three, or one for a trial",
                                     group, size, last_group));
  }
}

void check_roles(const Table& root, const Cluster& cluster) {
  for (const Role role : {Role::kStore, Role::kServer, Role::kAccess}) {
    if (cluster.all(role).empty()) root.reject(facts_of(role).name, "at least one is required");
  }
  check_store(root, cluster.all(Role::kStore));
  const std::vector<Node> access_nodes = cluster.all(Role::kAccess);
  for (const Node& gateway : cluster.all(Role::kGateway)) {
    if (!gateway.hub.empty() && std::ranges::count(access_nodes, gateway.hub, &Node::hub) == 0) {
      root.reject("gateway", fmt::format("no access node is in the hub \"{}\" of {}", gateway.hub,
                                         gateway.name.to_string()));
    }
  }
}

GeneratedCatalog read_generated(Table table) {
  GeneratedCatalog catalog;
  catalog.seed = read_seed(table);
  catalog.titles = table.integer("titles", 0, 1'000'000, 0);
  std::tie(catalog.shortest_s, catalog.longest_s) =
      table.range("length_s", 1, 1e6, std::pair(catalog.shortest_s, catalog.longest_s));
  catalog.fps = table.integer("fps", 1, 240, catalog.fps);
  catalog.copies = table.integers("copies", Title::kUsualCopies, 1'000'000);
  catalog.rates =
      table.numbers("rates", media::CatalogSpec::kLeastRate, media::CatalogSpec::kMostRate);
  catalog.borrow_s = table.number("borrow_s", 0, media::CatalogSpec::kMostBorrowed, 0);
  table.finish();
  return catalog;
}

Emulation read_emulation(Table table) {
  const Emulation emulation{read_seed(table), line::read_impairment(table.table("core")),
                            line::read_impairment(table.table("plant"))};
  table.finish();
  return emulation;
}

Cluster read_cluster(Table root, const fs::path& file) {
  Cluster cluster{.file = file};
  cluster.keys = read_path(root, "keys", file.parent_path(), "keys.toml");
  if (root.has("receive_workers")) cluster.receive_workers = root.integer("receive_workers", 0, 16);
  if (root.has("lanes")) cluster.lanes = root.integer("lanes", 0, 64);
  // Every file that 3.0.0 wrote has this key, whose threads lanes have replaced.
  root.integer("send_workers", 0, 16, 0);
  cluster.nap_ms = root.integer("nap_ms", 1, 8, cluster.nap_ms);
  cluster.gro = root.boolean("gro", cluster.gro);
  cluster.reserve_buffer = root.boolean("reserve_buffer", cluster.reserve_buffer);
  cluster.gone_after_s = root.number("gone_after_s", 5, 1e6, cluster.gone_after_s);
  cluster.time_zone = root.text("time_zone", "");
  if (absl::TimeZone zone; root.has("time_zone") && !absl::LoadTimeZone(cluster.time_zone, &zone)) {
    root.reject("time_zone", "must name a zone, such as America/Chicago");
  }
  cluster.budgets = read_budgets(root.table("budgets"));
  cluster.keep = read_retention(root.table("keep"));
  cluster.generated = read_generated(root.table("generated"));
  const Emulation emulation = read_emulation(root.table("emulation"));
  if (root.has("emulation")) cluster.emulation = emulation;
  read_nodes(root, cluster);

  // A misspelt list of nodes is reported as that, before the nodes are missed.
  root.node("core");
  root.node("plant");
  root.node("service_group");
  root.finish();
  check_roles(root, cluster);
  read_hops(root, cluster);
  cluster.service_groups =
      read_service_groups(root.tables("service_group"), cluster.all(Role::kAccess));
  return cluster;
}

fs::path find_file(fs::path path) {
  const char* from_environment = std::getenv("KVOD_CLUSTER");
  if (path.empty() && from_environment != nullptr) path = from_environment;
  if (path.empty()) {
    path = default_state_folder() / "cluster.toml";
    if (!fs::exists(path)) {
      throw UsageError("there is no {}: start a cluster with `kvod up`, or name one with --cluster",
                       path.string());
    }
  }
  return fs::absolute(fs::is_directory(path) ? path / "cluster.toml" : path).lexically_normal();
}

Cluster read_document(const toml::table& document, const fs::path& file) {
  try {
    return read_cluster(Table(document), file);
  } catch (const UsageError& error) {
    throw UsageError("{}: {}", file.string(), error.what());
  }
}

}  // namespace

Cluster load(const fs::path& path) {
  const fs::path file = find_file(path);
  return read_document(config::parse_file(file), file);
}

Cluster parse(std::string_view text, const fs::path& file) {
  return read_document(config::parse(text, file.string()), file);
}

}  // namespace kvod::cluster
