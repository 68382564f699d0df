#include "operate/upkeep/drain.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "base/core/inventory.h"
#include "base/io/loop.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/claim.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;
using cluster::Role;
using Json = nlohmann::json;

constexpr std::string_view kRemovalClaim = "\tremoval";  // no title has such a name
constexpr Duration kPollEvery = std::chrono::milliseconds(200);
constexpr Duration kReadCatalogEvery = std::chrono::seconds(2);

void require_healthy_peers(const cluster::Cluster& cluster, const Node& node) {
  const std::vector<Node> peers = cluster.all(node.name.role);
  const std::string name = node.name.to_string();
  if (peers.size() == 1) throw Error("{} has no peer to take its work; --force goes ahead", name);
  for (const Node& peer : peers) {
    if (peer.name != node.name && !cluster::is_healthy(peer)) {
      throw Error("{} is not healthy, so {} is not drained; --force goes ahead",
                  peer.name.to_string(), name);
    }
  }
}

void await(const std::function<bool()>& done, Seconds patience, const std::string& failure,
           Duration every = kPollEvery) {
  const Time give_up = io::Loop::now() + to_duration(patience);
  while (!done()) {
    if (io::Loop::now() > give_up) throw Error("after {} s, {}", patience, failure);
    std::this_thread::sleep_for(every);
  }
}

std::size_t links_of(const Json& status) {
  return status.value("nodes_up", 0) + status.value("servers_up", 0);
}

const Node& streaming_node(const cluster::Cluster& cluster, cluster::NodeName name) {
  const Node& node = cluster.node(name);
  if (name.role != Role::kServer && name.role != Role::kAccess) {
    throw UsageError("only servers and access nodes can be drained, not {}", name.to_string());
  }
  return node;
}

bool is_leaving(const Directory& directory, ServerId server) {
  const auto told = directory.inventories.find(server);
  return told != directory.inventories.end() && told->second->leaving;
}

std::size_t count_staying(const Directory& directory, ServerId without) {
  return std::ranges::count_if(std::views::keys(directory.servers), [&](ServerId server) {
    return server != without && !is_leaving(directory, server);
  });
}

// A leaving server ranks last, so it is still among a title's holders only if copies are lacking.
std::size_t count_films_that_need(const Directory& directory, ServerId server) {
  const std::size_t staying = std::max<std::size_t>(count_staying(directory, server), 1);
  return std::ranges::count_if(std::views::keys(directory.titles()), [&](TitleId title) {
    std::vector<ServerId> others = directory.copies_of(title);
    if (std::erase(others, server) == 0) return false;
    std::erase_if(others, [&](ServerId other) { return is_leaving(directory, other); });
    return others.size() < staying && std::ranges::count(directory.holders(title), server) > 0;
  });
}

}  // namespace

Json drain(const cluster::Cluster& cluster, cluster::NodeName name, const DrainOptions& options) {
  const Node& node = streaming_node(cluster, name);
  if (!options.force) require_healthy_peers(cluster, node);

  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const Time start = io::Loop::now();
  const Json before = admin.post(node, "/drain");
  await([&] { return admin.get(node, "/status")["drained"].get<bool>(); }, options.patience,
        fmt::format("{} still has work; it goes on draining", name.to_string()));
  Json outcome{{"node", name.to_string()},
               {"drained_s", to_seconds(io::Loop::now() - start)},
               {"restarted", options.restart}};
  if (!options.restart) return outcome;

  admin.post(node, "/stop");
  // The old process says that it is draining, so only the new one can be healthy.
  await(
      [&] {
        return cluster::is_healthy(node) &&
               links_of(admin.get(node, "/status")) >= links_of(before);
      },
      options.patience, fmt::format("{} has stopped and is not back", name.to_string()));
  return outcome;
}

Json remove_server(const cluster::Cluster& cluster, cluster::NodeName name,
                   const DrainOptions& options, const std::function<void(std::size_t)>& waiting) {
  const Node& node = cluster.node(name);
  if (name.role != Role::kServer) {
    throw UsageError("--remove is for servers; {} has no films to hand over", name.to_string());
  }
  const ServerId id{name.id};
  store::Catalog catalog(cluster::store_config(cluster));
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
  const std::size_t staying = count_staying(servers, id);
  if (staying == 0) throw Error("{} is the last server", name.to_string());
  if (!options.force) {
    require_healthy_peers(rest, node);
    if (staying < Title::kUsualCopies) {
      throw Error("without {}, each film would have only {} of its {} copies; --force goes ahead",
                  name.to_string(), staying, Title::kUsualCopies);
    }
  }

  const cluster::AdminClient admin(cluster::load_keys(cluster));
  admin.post(node, "/leave");
  await([&] { return is_leaving(catalog.read_servers(), id); }, options.patience,
        fmt::format("{} has not told the store that it is leaving", name.to_string()));
  turn.reset();
  const auto count = [&] {
    const Directory directory = catalog.read();
    if (!is_leaving(directory, id)) {
      throw Error("{} is no longer leaving: it has restarted, or been told to stay",
                  name.to_string());
    }
    return count_films_that_need(directory, id);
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
  const Node& node = streaming_node(cluster, name);
  cluster::AdminClient(cluster::load_keys(cluster)).post(node, "/undrain");
  await([&] { return cluster::is_healthy(node); }, patience,
        fmt::format("{} no longer drains, but is not healthy", name.to_string()));
  return {{"node", name.to_string()}};
}

}  // namespace kvod::upkeep
