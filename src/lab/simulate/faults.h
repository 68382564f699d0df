#pragma once

#include <array>
#include <deque>
#include <vector>

#include "lab/history/writer.h"
#include "lab/simulate/nodes.h"

namespace kvod::lab::simulate {

// One group of the store as its clients feel it: away while it elects a leader, and while it has no
// quorum.
class Quorum {
 public:
  Quorum(World& world, int group);

  int leader() const { return leader_; }
  void fail(int member);
  void heal(int member);

 private:
  void elect();
  void set_available(bool available);

  World& world_;
  store::Slices slices_;
  Random random_;
  std::array<int, ClusterSpec::kStoreMembers> faults_{};
  bool available_ = true;
  int leader_;
  int term_ = 0;
};

struct Nodes {
  std::vector<std::unique_ptr<Node>> servers;
  std::vector<std::unique_ptr<Node>> access;

  auto& of(Role role) { return role == Role::kServer ? servers : access; }
};

// Makes and heals the scenario's faults at their times, and records them.
class Faults {
 public:
  Faults(World& world, Nodes& nodes, history::Writer& history);

 private:
  using Undo = std::function<void()>;
  struct Switch {
    std::function<void(bool)> set;
    bool on = false;
    bool over = false;
  };

  void begin(const FaultSpec& fault);
  int pick_target(const FaultSpec& fault);
  Undo strike_node(const FaultSpec& fault, Node& node);
  Undo strike_link(const FaultSpec& fault, Node& node);
  Undo strike_store(const FaultSpec& fault, int member);
  // Switches something on until it is undone, and off and on again as the fault flaps.
  Undo hold(const FaultSpec& fault, std::function<void(bool)> set);
  void flip(const FaultSpec& fault, const std::shared_ptr<Switch>& held);

  World& world_;
  Nodes& nodes_;
  history::Writer& history_;
  std::deque<Quorum> quorums_;
};

}  // namespace kvod::lab::simulate
