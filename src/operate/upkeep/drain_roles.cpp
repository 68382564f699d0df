#include "operate/upkeep/drain_roles.h"

#include "base/io/loop.h"
#include "film/capture/hand_over.h"
#include "operate/cluster/credentials.h"
#include "service/store/etcd/connection.h"
#include "service/store/member/restart.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;

store::GroupHealth probe_group_of(const cluster::Cluster& cluster, const Node& member) {
  store::GroupHealth group{cluster::store_config(cluster).of_group(member.group)};
  group.members = store::find_members(group.config, store::kTimeToAnswer);
  return group;
}

// Of the members that `counts` picks by their places.
std::optional<std::string> fault_among(const std::vector<store::MemberHealth>& members,
                                       const std::function<bool(std::size_t)>& counts) {
  for (std::size_t place = 0; place < members.size(); ++place) {
    for (const Trouble& trouble : store::troubles_of(members, place)) {
      if (!counts(place) || trouble.grade != Trouble::Grade::kFault) continue;
      return fmt::format("store:{}: {}", members[place].number, trouble.sentence);
    }
  }
  return std::nullopt;
}

// A balancer leaves out a node that it has found down, and nginx by default does so for 10 s.
void await_balancers(const cluster::AdminClient& admin, const std::vector<Node>& peers) {
  constexpr Seconds kTimeToBeTakenBack = 12;
  Seconds youngest = kTimeToBeTakenBack;
  for (const Json& peer : ask_status(admin, peers)) {
    youngest = std::min(youngest, peer.value("uptime_s", kTimeToBeTakenBack));
  }
  store::rest({}, to_duration(kTimeToBeTakenBack - youngest));
}

std::optional<std::string> why_recorder_is_needed(const cluster::AdminClient& admin,
                                                  const cluster::Cluster& cluster,
                                                  const Node& node) {
  const Json own = admin.get(node, "/status").at("covers");
  if (own.is_null()) return "it has yet to read its orders";
  std::vector<capture::Cover> of_others;
  for (const Json& other : ask_status(admin, peers_of(cluster, node))) {
    const Json covers = other.value("covers", Json());
    if (covers.is_null()) return fmt::format("{} is not healthy", other["node"].get<std::string>());
    for (const Json& cover : covers) of_others.push_back(cover);
  }
  const std::optional<std::string> order = capture::find_uncovered(own, of_others);
  if (!order) return std::nullopt;
  return fmt::format("no other recorder is shown to hear all of \"{}\"", *order);
}

}  // namespace

bool strands_players(const cluster::Cluster& cluster, const Node& node) {
  return node.name.role == cluster::Role::kGateway && cluster.all(node.name.role).size() == 1 &&
         cluster::ask_troubles(node).at("players") > 0;
}

Json drain_front(const cluster::Cluster& cluster, const Node& node, const DrainOptions& options) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::optional<store::Claim> turn;
  if (!options.force) {
    await_turn(turn, cluster, options.patience);
    await_balancers(admin, peers_of(cluster, node));
    require_sound(admin, peers_of(cluster, node), node);
  }
  const Time began = io::Loop::now();
  const Json before = admin.get(node, "/status");
  admin.post(node, "/drain");
  turn.reset();
  Json status;
  const auto is_drained = [&] { return (status = admin.get(node, "/status"))["drained"] == true; };
  if (!comes_true(is_drained, options.patience) && !(options.force && options.restart)) {
    throw Error(
        "after {} s, {} still has {}; it goes on draining, and --restart --force stops it all the "
        "same",
        options.patience, node.name.to_string(),
        status.contains("players") ? status["players"].dump() + " players" : "work");
  }
  const Json outcome = outcome_of(node, began, options);
  if (options.restart) restart(admin, {node}, {before}, options);
  return outcome;
}

Json drain_member(const cluster::Cluster& cluster, const Node& node, const DrainOptions& options) {
  const std::string name = node.name.to_string();
  const std::size_t own = cluster::place_in_group(cluster, node);
  store::GroupHealth group;
  std::optional<std::string> why;
  const auto look = [&](const std::function<bool(std::size_t)>& counts) {
    group = probe_group_of(cluster, node);
    why = fault_among(group.members, counts);
    return !why;
  };
  const auto require_sound_others = [&] {
    if (look([&](std::size_t place) { return place != own; }) || options.force) return;
    throw Error("{} is not drained, since its group needs it ({}); --force goes ahead", name, *why);
  };
  // Once before the store is asked too, since the guards can say what is wrong with it.
  require_sound_others();
  std::optional<store::Claim> turn;
  if (!options.force) await_turn(turn, cluster, options.patience);
  require_sound_others();

  const Time began = io::Loop::now();
  store::move_lead_from(group, own);
  const Json outcome = outcome_of(node, began, options);
  if (!options.restart) return outcome;
  store::ask_to_stop(group.config, own);
  const auto counts = [&](std::size_t place) { return place == own || !options.force; };
  if (comes_true([&] { return look(counts); }, options.patience)) return outcome;
  throw Error("after {} s, {} has stopped and is not back well ({})", options.patience, name, *why);
}

Json drain_recorder(const cluster::Cluster& cluster, const Node& node,
                    const DrainOptions& options) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const Time began = io::Loop::now();
  std::optional<store::Claim> turn;
  if (!options.force) {
    await_turn(turn, cluster, options.patience);
    std::optional<std::string> why;
    const auto is_covered = [&] { return !(why = why_recorder_is_needed(admin, cluster, node)); };
    if (!comes_true(is_covered, options.patience)) {
      throw Error("after {} s, {} is not drained: {}; --force goes ahead", options.patience,
                  node.name.to_string(), *why);
    }
  }
  const Json outcome = outcome_of(node, began, options);
  if (options.restart) restart(admin, {node}, {admin.get(node, "/status")}, options);
  return outcome;
}

Json drain_relay(const cluster::Cluster& cluster, const Node& node, const DrainOptions& options) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::optional<store::Claim> turn;
  if (!options.force) {
    await_turn(turn, cluster, options.patience);
    require_sound(admin, peers_of(cluster, node), node);
  }
  const Json outcome = outcome_of(node, io::Loop::now(), options);
  if (options.restart) restart(admin, {node}, {admin.get(node, "/status")}, options);
  return outcome;
}

}  // namespace kvod::upkeep
