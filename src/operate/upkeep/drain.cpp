#include "operate/upkeep/drain.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/core/inventory.h"
#include "base/io/loop.h"
#include "film/capture/orders.h"
#include "film/capture/steward.h"
#include "film/recording/proposal.h"
#include "film/recording/switchboard.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/drain_roles.h"
#include "operate/upkeep/drain_steps.h"
#include "operate/upkeep/site_loss.h"
#include "operate/upkeep/survey.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/claim.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;
using cluster::Role;

constexpr std::string_view kRemovalClaim = "\tremoval";  // no title has such a name
constexpr Duration kReadCatalogEvery = std::chrono::seconds(2);

bool is_leaving(const Directory& directory, ServerId server) {
  const auto told = directory.inventories.find(server);
  return told != directory.inventories.end() && told->second->leaving;
}

void require_sound_peers(const cluster::AdminClient& admin, const std::vector<Node>& peers,
                         const Node& node) {
  if (peers.empty()) {
    throw Error("{} has no peer{} to take its work; --force goes ahead", node.name.to_string(),
                node.hub.empty() ? "" : fmt::format(" in hub \"{}\"", node.hub));
  }
  require_sound(admin, peers, node);
}

// Admission keeps that room, but a budget may have been lowered since. Starts count as reserved, so
// they are given time to pass. `needed` is the figure in each node's status that must fit.
void require_room_at_peers(const cluster::AdminClient& admin, const std::vector<Node>& peers,
                           const std::vector<Node>& nodes, const std::string& name,
                           const char* needed) {
  constexpr Seconds kStartsPassIn = 10;
  constexpr double kLeastLease = 0.001;  // one stream may be several viewers of small titles
  const Json::json_pointer reserved("/policy/reserved_streams");
  const Json::json_pointer only_on_flash("/policy/only_on_flash");
  const auto fits = [&] {
    double free = 0;
    for (const Json& peer : ask_status(admin, peers)) {
      free += peer.value("capacity", 0.0) - peer.value(reserved, 0.0);
    }
    return std::ranges::all_of(nodes, [&](const Node& node) {
      const Json own = admin.get(node, "/status");
      free -= own.value(Json::json_pointer(needed), 0.0);
      return free >= 0 && own.value(only_on_flash, 0.0) < kLeastLease;
    });
  };
  await(fits, kStartsPassIn,
        fmt::format("its peers or the servers have no room for its viewers, so {} is not drained; "
                    "--force goes ahead",
                    name));
}

// Nothing shows beforehand that boxes can reach the peers. If they cannot, newcomers have no node
// for as long as this one drains. It asks all its boxes to move within 10 s.
void undo_unless_viewers_move(const cluster::AdminClient& admin, const std::vector<Node>& nodes,
                              const std::string& name, int viewers, Seconds patience) {
  constexpr Seconds kMostMoveIn = 30;
  const auto have_moved = [&] {
    int left = 0;
    for (const Node& node : nodes) left += admin.get(node, "/status").value("sessions", 0);
    return 2 * left <= viewers;
  };
  if (comes_true(have_moved, std::min(patience, kMostMoveIn))) return;
  for (const Node& node : nodes) admin.post(node, "/undrain");
  throw Error(
      "most viewers of {} have not moved, so it no longer drains: check that boxes can reach its "
      "peers; --force goes ahead",
      name);
}

// The servers whose copies can be counted on. The store also lists those that died a while ago.
std::set<ServerId> answering(const cluster::AdminClient& admin, const std::vector<Node>& servers) {
  const std::vector<Json> answers = ask_status(admin, servers);
  std::set<ServerId> found;
  for (std::size_t i = 0; i < servers.size(); ++i) {
    if (answers[i].contains("role")) found.insert(ServerId{servers[i].name.id});
  }
  return found;
}

std::set<ServerId> staying_among(std::set<ServerId> servers, const Directory& directory) {
  std::erase_if(servers, [&](ServerId server) {
    return !directory.servers.contains(server) || is_leaving(directory, server);
  });
  return servers;
}

// The films on `server` that have fewer copies on `others` than is `needed` of their title, which
// is null for a film that the catalog does not list.
std::vector<TitleId> films_that_need(const Directory& directory, ServerId server,
                                     const std::set<ServerId>& others,
                                     const std::function<std::size_t(const Title*)>& needed) {
  std::vector<TitleId> films;
  const auto told = directory.inventories.find(server);
  if (told == directory.inventories.end()) return films;
  for (const TitleId film : told->second->films) {
    const std::size_t copies = std::ranges::count_if(
        directory.copies_of(film), [&](ServerId holder) { return others.contains(holder); });
    if (!directory.purged.contains(film) && copies < needed(directory.find(film))) {
      films.push_back(film);
    }
  }
  return films;
}

void require_other_copies(const cluster::Cluster& cluster, const cluster::AdminClient& admin,
                          const Node& server) {
  const Directory directory = store::Catalog(cluster::store_config(cluster)).read();
  const std::vector<TitleId> films = films_that_need(
      directory, ServerId{server.name.id}, answering(admin, peers_of(cluster, server)),
      [](const Title* title) { return title != nullptr ? 1 : 0; });
  if (films.empty()) return;
  throw Error(
      "{} has the only copy of \"{}\" ({} such films), so it is not drained: wait until no "
      "server lacks a film in `kvod status`; --force goes ahead",
      server.name.to_string(), directory.find(films.front())->name, films.size());
}

// A recording halts unless most of its voters can vote, however many servers have copies of it.
void require_other_voters(const cluster::Cluster& cluster, const Node& server) {
  constexpr Seconds kCatchUpIn = 5;
  const store::StoreConfig store = cluster::store_config(cluster);
  const auto refuse = [](const std::string& why) { throw Error("{}; --force goes ahead", why); };
  for (const capture::Order& order :
       capture::Orders(store).read(capture::Orders::Which::kUnfinished, refuse)) {
    if (std::ranges::count(order.voters(), server.name.id) == 0) {
      continue;
    }
    capture::ServerAddresses others = store::Catalog(store).read_servers().servers;
    others.erase(ServerId{server.name.id});
    capture::CurrentPanel current(order.id());
    recording::Panel& panel = current.of(order, others);
    recording::Switchboard switchboard(cluster::load_keys(cluster));
    const auto call_roll = [&](BlockIndex block) {
      panel.call_roll(std::chrono::steady_clock::now(), block);
      switchboard.see_through(panel);
      return panel.roll();
    };
    const auto can_go_on = [&] {
      const recording::Roll roll = call_roll(recording::chosen_until(call_roll(0)));
      return recording::count_able(roll) >= recording::majority_of(roll.size());
    };
    if (comes_true(can_go_on, kCatchUpIn)) continue;
    refuse(fmt::format(
        "without {}, too few servers could vote on \"{}\", and its recording would halt",
        server.name.to_string(), order.name()));
  }
}

// A voter is replaced only once it has gone, and until then the recording has none to spare.
void require_no_vote(const cluster::Cluster& cluster, ServerId server) {
  const auto refuse = [](const std::string& why) { throw Error("{}; --force goes ahead", why); };
  for (const capture::Order& order : capture::Orders(cluster::store_config(cluster))
                                         .read(capture::Orders::Which::kUnfinished, refuse)) {
    if (std::ranges::count(order.voters(), raw(server)) == 0) continue;
    throw Error("'{}' is being recorded on this server; --force goes ahead", order.name());
  }
}

// Empty if it could be lost now.
std::string harm_of_losing(const cluster::Cluster& cluster, const std::string& site) {
  for (const Json& judged : judge_sites(cluster, survey(cluster).at("nodes"))) {
    if (judged["name"] == site) return judged["why"];
  }
  throw UsageError("{} has no site \"{}\"", cluster.file.string(), site);
}

// If its whole site could be lost, it does not matter how the others there are.
std::vector<Node> peers_counted_on(const cluster::Cluster& cluster, const Node& node) {
  std::vector<Node> peers = peers_of(cluster, node);
  if (!node.site.empty() && harm_of_losing(cluster, node.site).empty()) {
    std::erase_if(peers, [&](const Node& peer) { return peer.site == node.site; });
  }
  return peers;
}

// Returns an outcome for each node.
Json drain_together(const cluster::AdminClient& admin, const std::vector<Node>& nodes,
                    const std::string& name, const DrainOptions& options,
                    std::optional<store::Claim>& turn) {
  const Time start = io::Loop::now();
  std::vector<Json> before;
  int viewers = 0;
  for (const Node& node : nodes) {
    viewers += before.emplace_back(admin.post(node, "/drain")).value("sessions", 0);
  }
  turn.reset();
  if (viewers > 0 && !options.force) {
    undo_unless_viewers_move(admin, nodes, name, viewers, options.patience);
  }
  Json outcomes = Json::array();
  for (const Node& node : nodes) {
    await([&] { return admin.get(node, "/status")["drained"].get<bool>(); }, options.patience,
          fmt::format("{} still has work; it goes on draining", node.name.to_string()));
    outcomes.push_back(outcome_of(node, start, options));
  }
  if (options.restart) restart(admin, nodes, before, options);
  return outcomes;
}

// Each node knows only the service groups of the hub in which it started.
void require_no_service_group(const cluster::Cluster& cluster, const std::string& hub,
                              const std::string& into) {
  const auto group = std::ranges::find(cluster.service_groups, hub, &ServiceGroup::hub);
  if (group == cluster.service_groups.end()) return;
  throw Error(
      "the nodes of hub \"{1}\" would not keep service group \"{0}\" within its budget: give it "
      "that hub in the cluster file, and restart them first; --force goes ahead",
      group->name, into);
}

// Returns once every one of them counts all the others as its peers.
void join_hub(const cluster::AdminClient& admin, const std::vector<Node>& nodes,
              const std::vector<Node>& hosts, Seconds patience) {
  const std::string& hub = hosts.front().hub;
  for (const Node& node : nodes) admin.post(node, "/join", {{"hub", hub}});
  const auto lists = [](const Json& status, const std::vector<Node>& others) {
    const auto listed = status.value("hub_nodes", std::vector<std::uint32_t>());
    return std::ranges::all_of(
        others, [&](const Node& other) { return std::ranges::count(listed, other.name.id) > 0; });
  };
  const auto have_joined = [&] {
    const auto knows_them = [&](const Json& host) { return lists(host, nodes); };
    return std::ranges::all_of(ask_status(admin, nodes), knows_them) &&
           std::ranges::any_of(ask_status(admin, hosts), knows_them);
  };
  if (comes_true(have_joined, patience)) return;
  for (const Node& node : nodes) admin.post(node, "/undrain");
  throw Error("after {} s, the nodes have not joined hub \"{}\"; see `kvod status`", patience, hub);
}

}  // namespace

std::vector<Node> streaming_nodes_of_site(const cluster::Cluster& cluster,
                                          const std::string& site) {
  std::vector<Node> nodes = cluster.streaming_nodes();
  std::erase_if(nodes, [&](const Node& node) { return site.empty() || node.site != site; });
  if (!nodes.empty()) return nodes;
  throw UsageError("{} has no server or access node in site \"{}\"", cluster.file.string(), site);
}

std::vector<Node> nodes_of_hub(const cluster::Cluster& cluster, const std::string& hub) {
  std::vector<Node> nodes = cluster.all(Role::kAccess);
  std::erase_if(nodes, [&](const Node& node) { return node.hub != hub; });
  if (!nodes.empty()) return nodes;
  throw UsageError("{} has no access node in hub \"{}\"", cluster.file.string(), hub);
}

Json drain(const cluster::Cluster& cluster, cluster::NodeName name, const DrainOptions& options) {
  const Node& node = cluster.node(name);
  if (name.role == Role::kStore) return drain_member(cluster, node, options);
  if (name.role == Role::kRecorder) return drain_recorder(cluster, node, options);
  if (name.role == Role::kRelay) return drain_relay(cluster, node, options);
  if (name.role != Role::kServer && name.role != Role::kAccess) {
    return drain_front(cluster, node, options);
  }
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::optional<store::Claim> turn;
  if (!options.force) {
    // Once before the store is asked too, since the peers can say what is wrong with it or the
    // keys.
    require_sound_peers(admin, peers_counted_on(cluster, node), node);
    await_turn(turn, cluster, options.patience);
    const std::vector<Node> peers = peers_counted_on(cluster, node);
    require_sound_peers(admin, peers, node);
    if (name.role == Role::kServer) require_other_copies(cluster, admin, node);
    if (name.role == Role::kServer) require_other_voters(cluster, node);
    if (name.role == Role::kAccess) {
      require_room_at_peers(admin, peers, {node}, name.to_string(), "/policy/reserved_streams");
    }
  }
  return drain_together(admin, {node}, name.to_string(), options, turn).front();
}

// Gateways come last, since one may wait long for its players.
std::vector<Node> order_of_restarts(const cluster::Cluster& cluster) {
  const auto rank = [](const Node& node) {
    const Role role = node.name.role;
    const int stage = role == Role::kStore ? 0 : role == Role::kGateway ? 2 : 1;
    return std::tuple(stage, role, node.group, node.hub, node.name.id);
  };
  std::vector<Node> nodes = cluster.nodes;
  std::ranges::sort(nodes, {}, rank);
  return nodes;
}

// One that is down has no work to hand over.
Json drain_site(const cluster::Cluster& cluster, const std::string& site,
                const DrainOptions& options) {
  const std::vector<Node> nodes = possibly_running(streaming_nodes_of_site(cluster, site));
  const std::string name = fmt::format("site \"{}\"", site);
  const auto require_no_harm = [&] {
    const std::string harm = harm_of_losing(cluster, site);
    if (!harm.empty()) throw Error("{} is not drained: {}; --force goes ahead", name, harm);
  };
  std::optional<store::Claim> turn;
  if (!options.force) {
    require_no_harm();
    await_turn(turn, cluster, options.patience);
    require_no_harm();
  }
  return drain_together(cluster::AdminClient(cluster::load_keys(cluster)), nodes, name, options,
                        turn);
}

Json drain_hub(const cluster::Cluster& cluster, const std::string& hub, const std::string& into,
               const DrainOptions& options) {
  const std::vector<Node> nodes = possibly_running(nodes_of_hub(cluster, hub));
  const std::vector<Node> hosts = nodes_of_hub(cluster, into);
  const std::string name = fmt::format("hub \"{}\"", hub);
  if (hub == into) throw UsageError("{} cannot be drained into itself", name);
  if (nodes.empty()) return Json::array();
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::optional<store::Claim> turn;
  if (!options.force) {
    require_no_service_group(cluster, hub, into);
    await_turn(turn, cluster, options.patience);
    require_sound_peers(admin, hosts, nodes.front());
    // Viewers of different nodes share less once they have moved, so their reservations count.
    require_room_at_peers(admin, hosts, nodes, name, "/policy/exposure");
  }
  join_hub(admin, nodes, hosts, options.patience);
  return drain_together(admin, nodes, name, options, turn);
}

Json remove_server(const cluster::Cluster& cluster, cluster::NodeName name,
                   const DrainOptions& options, const std::function<void(std::size_t)>& waiting) {
  const Node& node = cluster.node(name);
  if (name.role != Role::kServer) {
    throw UsageError("--remove is for servers; {} has no films to hand over", name.to_string());
  }
  const ServerId id{name.id};
  store::Catalog catalog(cluster::store_config(cluster));
  catalog.require_whole();
  if (!options.force) require_no_vote(cluster, id);
  // From the count until the store shows that it is leaving, so that the next one counts without
  // it.
  std::optional<store::Claim> turn;
  await([&] { return turn.emplace(cluster::store_config(cluster), kRemovalClaim).is_ours(); },
        options.patience, "another removal has not yet begun");
  const Directory servers = catalog.read_servers();
  cluster::Cluster rest = cluster;  // one that has been removed already is no peer
  std::erase_if(rest.nodes, [&](const Node& other) {
    return other.name.role == Role::kServer && other.name != name &&
           is_leaving(servers, ServerId{other.name.id});
  });
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const std::vector<Node> peers = peers_of(rest, node);
  if (!options.force && !peers.empty()) require_sound_peers(admin, peers, node);
  const std::size_t staying = staying_among(answering(admin, peers), servers).size();
  if (staying == 0) throw Error("{} is the last server", name.to_string());
  if (!options.force && staying < Title::kUsualCopies) {
    throw Error("without {}, each film would have only {} of its {} copies; --force goes ahead",
                name.to_string(), staying, Title::kUsualCopies);
  }

  admin.post(node, "/leave");
  await([&] { return is_leaving(catalog.read_servers(), id); }, options.patience,
        fmt::format("{} has not told the store that it is leaving", name.to_string()));
  turn.reset();
  const auto count = [&] {
    catalog.require_whole();
    const Directory directory = catalog.read();
    if (!is_leaving(directory, id)) {
      throw Error("{} is no longer leaving: it has restarted, or been told to stay",
                  name.to_string());
    }
    const std::set<ServerId> others = staying_among(answering(admin, peers), directory);
    // Peers that fall silent meanwhile lower what is asked for only as far as was allowed at first.
    const std::size_t most =
        std::max(others.size(), std::min<std::size_t>(staying, Title::kUsualCopies));
    return films_that_need(directory, id, others,
                           [&](const Title* title) -> std::size_t {
                             // One that is not listed may be about to be published or restored. It
                             // is refilled then.
                             if (title == nullptr) return options.force ? 0 : 1;
                             return std::min<std::size_t>(title->copies, most);
                           })
        .size();
  };
  for (std::size_t films = count(); films > 0;) {
    waiting(films);
    await(
        [&, before = films] { return (films = count()) != before; }, options.patience,
        fmt::format("{} films are still not copied; see `kvod status`. The copying goes on", films),
        kReadCatalogEvery);
  }
  return drain(rest, name, options);
}

Json undrain(const cluster::Cluster& cluster, cluster::NodeName name, Seconds patience) {
  const Node& node = cluster.node(name);
  if (name.role == Role::kStore || name.role == Role::kRecorder || name.role == Role::kRelay) {
    throw UsageError("a drain leaves nothing to undo at {}", name.to_string());
  }
  cluster::AdminClient(cluster::load_keys(cluster)).post(node, "/undrain");
  await([&] { return cluster::is_healthy(node); }, patience,
        fmt::format("{} no longer drains, but is not healthy", name.to_string()));
  return {{"node", name.to_string()}};
}

}  // namespace kvod::upkeep
