#include "lab/simulate/faults.h"

#include "lab/scenario/store_leader.h"

namespace kvod::lab::simulate {
namespace {

// As measured on etcd with the flags that `kvod store` gives it.
constexpr Seconds kFastestElection = 0.8;
constexpr Seconds kSlowestElection = 1.4;

}  // namespace

Quorum::Quorum(World& world, int group)
    : world_(world),
      random_(world.scenario.seed, 'q' + 256 * group),
      leader_(group % ClusterSpec::kStoreMembers) {
  const int groups = world.scenario.cluster.store_groups;
  for (int slice = 0; slice < store::kSlices; ++slice) {
    slices_[slice] = groups == 1 || 1 + slice % groups == group;
  }
}

void Quorum::set_available(bool available) {
  available_ = available;
  store::MemoryStore& store = world_.store;
  if (slices_.all()) {
    store.available = available;
  } else {
    store.unavailable = available ? store.unavailable & ~slices_ : store.unavailable | slices_;
  }
}

void Quorum::fail(int member) {
  ++faults_[member];
  if (member == leader_ || std::ranges::count(faults_, 0) < 2) elect();
}

void Quorum::heal(int member) {
  --faults_[member];
  if (!available_) elect();
}

void Quorum::elect() {
  set_available(false);
  const Duration election = to_duration(random_.between(kFastestElection, kSlowestElection));
  world_.scheduler.after(election, [this, term = ++term_] {
    if (term != term_ || std::ranges::count(faults_, 0) < 2) return;
    leader_ = static_cast<int>(std::ranges::find(faults_, 0) - faults_.begin());
    set_available(true);
  });
}

Faults::Faults(World& world, Nodes& nodes, history::Writer& history)
    : world_(world), nodes_(nodes), history_(history) {
  for (int group = 0; group < world.scenario.cluster.all_store_groups(); ++group) {
    quorums_.emplace_back(world, group);
  }
  for (const FaultSpec& fault : world.scenario.faults) {
    world.scheduler.at(to_time(fault.at), [this, &fault] { begin(fault); });
  }
}

void Faults::begin(const FaultSpec& fault) {
  const int index = pick_target(fault);
  history::Fault line{world_.scheduler.seconds(),
                      false,
                      std::string(name_of(fault.kind)),
                      {fault.role, index},
                      fault.from};
  line.intake = fault.intake;
  history_.write(line);
  const Undo undo = fault.role == Role::kStore ? strike_store(fault, index)
                                               : strike_node(fault, *nodes_.of(fault.role)[index]);
  world_.scheduler.after(to_duration(fault.lasts), [this, line, undo]() mutable {
    line.t = world_.scheduler.seconds();
    line.healed = true;
    undo();
    if (line.target.role == Role::kServer && line.kind == name_of(FaultKind::kWipe)) {
      for (const auto& [title, at] : nodes_.of(Role::kServer)[line.target.index]->whole_at()) {
        line.refilled[raw(title)] = to_seconds(at);
      }
    }
    history_.write(line);
  });
}

int Faults::pick_target(const FaultSpec& fault) {
  if (fault.index) return *fault.index;
  if (fault.role == Role::kStore) {
    std::vector<int> leaders;
    leaders.reserve(quorums_.size());
    for (const Quorum& quorum : quorums_) leaders.push_back(quorum.leader());
    return machine_with_most(leaders);
  }
  const auto& nodes = nodes_.of(fault.role);
  return static_cast<int>(std::ranges::max_element(nodes, {}, &Node::last_streams) - nodes.begin());
}

// Films never change, and flash changes little in a run, so a rollback is a kill.
Faults::Undo Faults::strike_node(const FaultSpec& fault, Node& node) {
  if (fault.kind == FaultKind::kPause) {
    node.host().pause();
    return [&node] { node.host().wake(); };
  }
  if (fault.kind == FaultKind::kSlowDisk) {
    std::multiset<Seconds>& reads = node.disk().slow_reads;
    return [&reads, slow = reads.insert(fault.read_time)] { reads.erase(slow); };
  }
  if (fault.kind == FaultKind::kSlowCpu) {
    std::multiset<double>& shares = node.host().cpu()->shares_left;
    return [&shares, share = shares.insert(fault.speed)] { shares.erase(share); };
  }
  if (fault.kind == FaultKind::kFlash) {
    node.flash()->die();
    return [&node] { node.flash()->replace(); };
  }
  if (is_of_network(fault.kind)) return strike_link(fault, node);
  node.kill();
  return [&node, wiped = fault.kind == FaultKind::kWipe] {
    if (wiped) node.wipe();
    node.restart();
  };
}

// The store is reached by TCP and in small messages, which only a cut is taken to stop.
Faults::Undo Faults::strike_link(const FaultSpec& fault, Node& node) {
  const std::size_t id = &fault - world_.scenario.faults.data();
  node.link().impose(id, fault.on_link(world_.scheduler.now()));
  const bool from_store =
      fault.kind == FaultKind::kCut && fault.from.value_or(Role::kStore) == Role::kStore;
  const Undo reconnect =
      from_store ? hold(fault, [&node](bool cut) { node.reach_store(!cut); }) : [] {};
  return [&node, id, reconnect] {
    node.link().lift(id);
    reconnect();
  };
}

Faults::Undo Faults::strike_store(const FaultSpec& fault, int member) {
  // Neither servers nor boxes talk to the store on the playing path.
  if (fault.from == Role::kServer || fault.from == Role::kBoxes) return [] {};
  return hold(fault, [this, member](bool out) {
    for (Quorum& quorum : quorums_) out ? quorum.fail(member) : quorum.heal(member);
  });
}

Faults::Undo Faults::hold(const FaultSpec& fault, std::function<void(bool)> set) {
  const auto held = std::make_shared<Switch>(Switch{std::move(set)});
  flip(fault, held);
  return [held] {
    held->over = true;
    if (held->on) held->set(false);
  };
}

void Faults::flip(const FaultSpec& fault, const std::shared_ptr<Switch>& held) {
  if (held->over) return;
  held->on = !held->on;
  held->set(held->on);
  if (!fault.flap) return;
  world_.scheduler.after(to_duration(held->on ? fault.flap->on : fault.flap->off),
                         [this, &fault, held] { flip(fault, held); });
}

}  // namespace kvod::lab::simulate
