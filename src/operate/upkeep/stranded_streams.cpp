#include "operate/upkeep/stranded_streams.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/edmonds_karp_max_flow.hpp>

#include "base/core/inventory.h"

namespace kvod::upkeep {
namespace {

using Holders = std::vector<ServerId>;

// A server that has yet to say which films are watched is taken to send all alike.
std::map<Holders, double> streams_by_holders(const Directory& directory,
                                             const std::map<ServerId, double>& lost) {
  std::map<Holders, double> streams;
  for (const auto& [server, carried] : lost) {
    const auto stock = directory.inventories.find(server);
    if (stock == directory.inventories.end()) continue;
    Inventory::Numbers weights = stock->second->load;
    if (weights.empty()) {
      for (const TitleId film : stock->second->films) weights[film] = 1;
    }
    double whole = 0;
    for (const auto& [film, weight] : weights) whole += weight;
    for (const auto& [film, weight] : weights) {
      streams[directory.copies_of(film)] += carried * weight / std::max(whole, 1.0);
    }
  }
  return streams;
}

class FlowNetwork {
 public:
  static constexpr std::size_t kSource = 0;
  static constexpr std::size_t kSink = 1;

  std::size_t add_vertex() { return boost::add_vertex(graph_); }
  void add_edge(std::size_t from, std::size_t to, double capacity) {
    const auto forth = boost::add_edge(from, to, Link{capacity}, graph_).first;
    const auto back = boost::add_edge(to, from, Link{}, graph_).first;
    graph_[forth].reverse = back;
    graph_[back].reverse = forth;
  }
  double most_flow() {
    return boost::edmonds_karp_max_flow(graph_, kSource, kSink,
                                        boost::capacity_map(get(&Link::capacity, graph_))
                                            .residual_capacity_map(get(&Link::residue, graph_))
                                            .reverse_edge_map(get(&Link::reverse, graph_)));
  }

 private:
  struct Link {
    double capacity = 0;
    double residue = 0;
    boost::adjacency_list_traits<boost::vecS, boost::vecS, boost::directedS>::edge_descriptor
        reverse{};
  };

  boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, Link>
      graph_{2};
};

}  // namespace

double stranded_streams(const Directory& directory, const std::map<ServerId, double>& lost,
                        const std::map<ServerId, double>& rooms) {
  FlowNetwork network;
  std::map<ServerId, std::size_t> vertices;
  for (const auto& [server, room] : rooms) {
    network.add_edge(vertices[server] = network.add_vertex(), FlowNetwork::kSink, room);
  }
  // Films with the same holders left are one demand, which keeps the network small.
  std::map<Holders, double> demands;
  for (const auto& [holders, streams] : streams_by_holders(directory, lost)) {
    Holders left = holders;
    std::erase_if(left, [&](ServerId server) { return !rooms.contains(server); });
    demands[left] += streams;
  }
  double wanted = 0;
  for (const auto& [holders, streams] : demands) {
    if (holders.empty()) continue;  // a film with no copy left is a harm of its own
    const std::size_t demand = network.add_vertex();
    network.add_edge(FlowNetwork::kSource, demand, streams);
    for (const ServerId server : holders) network.add_edge(demand, vertices.at(server), streams);
    wanted += streams;
  }
  return wanted - network.most_flow();
}

}  // namespace kvod::upkeep
