#pragma once

#include <map>
#include <memory>
#include <string>

#include "lab/history/events.h"
#include "lab/scenario/scenario.h"
#include "lab/simulate/disk.h"
#include "lab/simulate/fabric.h"
#include "lab/simulate/flash_drive.h"
#include "lab/simulate/lanes.h"
#include "protocol/auth/keys.h"
#include "service/access/access_node.h"
#include "service/server/server.h"
#include "service/store/memory_store.h"

namespace kvod::lab::simulate {

using Counters = std::map<std::string, double>;

// What all the nodes of a simulation share.
struct World {
  explicit World(const Scenario& scenario);

  const Scenario& scenario;
  auth::Keys keys;
  media::GeneratedCatalog films;
  Directory directory;
  Scheduler scheduler;
  Fabric fabric;
  store::MemoryStore store;
  flash::Popularity popularity;
  Counters counters;  // of rare paths, by "role.event"
};

// A server or an access node: the production logic on a simulated machine.
class Node {
 public:
  Node(World& world, NodeName name);
  virtual ~Node() = default;

  // Faults may overlap, so it runs again only once every kill has been undone.
  void kill();
  void restart();
  virtual void wipe() {}
  // When it has each of its films, if it is a server.
  virtual std::map<TitleId, Time> whole_at() const { return {}; }
  virtual ReadTimer& disk() = 0;
  virtual FlashDrive* flash() { return nullptr; }
  // Adds its viewings to the world's, or follows the ranking that comes of them.
  virtual void pool_viewings() {}
  virtual void follow(const flash::Ranking& /*ranking*/) {}
  virtual void reach_store(bool /*reachable*/) {}

  // What it has done in that second, which is the time since the last call.
  history::Usage take_usage(Seconds second);
  double last_streams() const { return last_streams_; }

  World& world() { return world_; }
  Host& host() { return host_; }
  line::Link& link() { return port_.link(); }

 protected:
  virtual void boot(std::uint64_t seed, bool restarted) = 0;
  virtual void halt() = 0;
  virtual void note_strain(Time now, double share) = 0;
  // Tells the node its strain from now on, as its daemon would.
  void weigh(Duration busy_before);
  // Adds to `usage_` and to the world's counters all that the logic has counted since last time.
  virtual void collect() = 0;

  // The world's, but with the level that this node has heard of.
  const Directory& directory() const { return own_directory_ ? *own_directory_ : world_.directory; }

  // How much a running total of this life has grown since it was last given.
  std::uint64_t growth(std::string_view name, std::uint64_t total);
  // The same, which it also adds to the world's counters.
  std::uint64_t count(std::string_view name, std::uint64_t total);

  World& world_;
  NodeName name_;
  Random random_;
  Host host_;
  NodePort port_;
  std::optional<Lanes> lanes_;
  history::Usage usage_;

 private:
  void draw_raise();

  std::optional<Directory> own_directory_;  // only in a program that has two levels
  int kills_ = 1;
  double last_streams_ = 0;
  Duration busy_reported_{};
  std::map<std::string, std::uint64_t> totals_;
};

// Both start killed.
std::unique_ptr<Node> make_server(World& world, int index);
std::unique_ptr<Node> make_access_node(World& world, int index);

Address address_of(NodeName name);

}  // namespace kvod::lab::simulate
