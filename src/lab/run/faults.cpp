#include "lab/run/faults.h"

#include <limits>
#include <set>

#include "base/io/loop.h"
#include "lab/hosts/layout.h"
#include "lab/run/flash.h"
#include "lab/scenario/store_leader.h"
#include "operate/cluster/credentials.h"
#include "service/store/etcd/health.h"

namespace kvod::lab {
namespace {

namespace fs = std::filesystem;

fs::path first_disk(const cluster::Node& node) { return node.folder.string() + ".at-start"; }

}  // namespace

Faults::Faults(std::vector<FaultSpec> specs, cluster::LocalCluster& nodes,
               std::vector<std::uint32_t> box_ips, FindBusiest busiest)
    : specs_(std::move(specs)),
      nodes_(nodes),
      firewall_(nodes.cluster(), std::move(box_ips)),
      busiest_(std::move(busiest)) {
  for (std::size_t i = 0; i < specs_.size(); ++i) {
    steps_.emplace(specs_[i].at, Step{i, Step::Kind::kBegin});
    steps_.emplace(specs_[i].at + specs_[i].lasts, Step{i, Step::Kind::kHeal});
  }
}

void Faults::copy_disks() {
  std::set<Role> roles;
  for (const FaultSpec& fault : specs_) {
    if (fault.kind == FaultKind::kRollback) roles.insert(fault.role);
  }
  for (const Role role : roles) {
    for (const cluster::Node& node : nodes_.cluster().all(cluster_role(role))) {
      fs::create_directories(node.folder);
      nodes_.pause(node.name);
      fs::copy(node.folder, first_disk(node), fs::copy_options::recursive);
      nodes_.wake(node.name);
    }
  }
}

Seconds Faults::due() const {
  return steps_.empty() ? std::numeric_limits<Seconds>::infinity() : steps_.begin()->first;
}

std::optional<history::Fault> Faults::step(const std::function<Seconds()>& clock) {
  const Step step = steps_.extract(steps_.begin()).mapped();
  if (step.kind == Step::Kind::kFlap) {
    flip_firewall(step.fault, clock());
    return std::nullopt;
  }
  const FaultSpec& fault = specs_[step.fault];
  const bool heals = step.kind == Step::Kind::kHeal;
  if (!heals) targets_[step.fault] = resolve(fault);
  const NodeName target = targets_.at(step.fault);
  const Seconds began = clock();
  // A site's nodes are struck one after another, and that is one failure.
  const Seconds dated =
      fault.site && !heals
          ? site_struck_at_.try_emplace({*fault.site, fault.at}, began).first->second
          : began;
  if (is_of_network(fault.kind) || fault.kind == FaultKind::kSlowDisk) {
    afflict(step.fault, cluster_name(target), !heals);
    if (heals ? firewalled_.contains(step.fault) : Firewall::has_a_part_in(fault)) {
      flip_firewall(step.fault, began);
    }
  } else if (fault.kind == FaultKind::kFlash) {
    const cluster::Node& node = nodes_.cluster().node(cluster_name(target));
    if (!heals && dead_drives_[node.name]++ == 0) break_drive(node);
    if (heals && --dead_drives_[node.name] == 0) replace_drive(node);
  } else {
    for (const cluster::NodeName process : processes_of(nodes_.cluster(), target)) {
      heals ? heal(step.fault, process) : inflict(step.fault, process);
    }
  }
  return history::Fault{.t = heals ? clock() : dated,
                        .healed = heals,
                        .kind = std::string(name_of(fault.kind)),
                        .target = target,
                        .from = fault.from,
                        .intake = fault.intake};
}

NodeName Faults::resolve(const FaultSpec& fault) {
  if (fault.index) return {fault.role, *fault.index};
  if (fault.role != Role::kStore) return {fault.role, busiest_(fault.role)};
  std::vector<int> leaders;
  for (const store::GroupHealth& group :
       store::find_all_members(cluster::store_config(nodes_.cluster()))) {
    if (const auto leader = store::leader_among(group.members)) {
      leaders.push_back(static_cast<int>(*leader));
    }
  }
  if (!leaders.empty()) last_leader_ = machine_with_most(leaders);
  return {Role::kStore, last_leader_};
}

void Faults::afflict(std::size_t fault, cluster::NodeName node, bool begins) {
  const FaultSpec& spec = specs_[fault];
  if (spec.role == Role::kStore) return;
  Afflictions& afflictions = afflictions_[node];
  if (!begins) {
    afflictions.links.erase(fault);
    afflictions.read_times.erase(fault);
  } else if (spec.kind == FaultKind::kSlowDisk) {
    afflictions.read_times[fault] = spec.read_time;
  } else {
    afflictions.links[fault] = spec.on_link(io::Loop::now());
  }
  afflictions.save(Afflictions::file_of(nodes_.cluster(), node));
}

// A node's link flaps by itself, but the kernel's rules have to be put in and taken out.
void Faults::flip_firewall(std::size_t fault, Seconds now) {
  const FaultSpec& spec = specs_[fault];
  const bool on = firewalled_.insert(fault).second;
  if (on) {
    firewall_.impose(fault, cluster_name(targets_.at(fault)), spec);
  } else {
    firewalled_.erase(fault);
    Firewall::lift(fault);
  }
  if (!spec.flap) return;
  const Seconds next = now + (on ? spec.flap->on : spec.flap->off);
  if (next < spec.at + spec.lasts) steps_.emplace(next, Step{fault, Step::Kind::kFlap});
}

void Faults::inflict(std::size_t fault, cluster::NodeName node) {
  const FaultKind kind = specs_[fault].kind;
  if (kind == FaultKind::kPause) {
    if (pauses_[node]++ == 0 && kills_[node] == 0) nodes_.pause(node);
  } else if (kills_[node]++ == 0) {
    nodes_.kill(node);
  }

  const cluster::Node& entry = nodes_.cluster().node(node);
  if (kind == FaultKind::kWipe || kind == FaultKind::kRollback) fs::remove_all(entry.folder);
  if (kind == FaultKind::kRollback) {
    fs::copy(first_disk(entry), entry.folder, fs::copy_options::recursive);
  }
}

void Faults::heal(std::size_t fault, cluster::NodeName node) {
  if (specs_[fault].kind == FaultKind::kPause) {
    if (--pauses_[node] == 0 && kills_[node] == 0) nodes_.wake(node);
  } else if (--kills_[node] == 0) {
    nodes_.start(node);
    if (pauses_[node] > 0) nodes_.pause(node);
  }
}

}  // namespace kvod::lab
