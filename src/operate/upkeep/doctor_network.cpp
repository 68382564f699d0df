#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <fstream>
#include <map>
#include <set>
#include <system_error>

#include "base/io/interfaces.h"
#include "base/io/socket.h"
#include "base/os/descriptor.h"
#include "operate/upkeep/doctor.h"

namespace kvod::upkeep {
namespace {

using cluster::Cluster;
using cluster::Node;
using cluster::Role;

constexpr int kMtu = wire::kPathMtu;
constexpr double kWithHeaders = 1.1;  // bytes on an Ethernet for each byte of film
constexpr Duration kListenFor = std::chrono::seconds(2);

// A port that counts who it hears.
class Ear final : public wire::Endpoint {
 public:
  Ear(std::uint32_t ip, io::UdpOptions options)
      : udp_(loop_, std::move(options)), port(udp_, {ip, 0}) {
    port.drive(*this);
  }

  // Until each of `senders` has been heard, or time runs out.
  void listen(const std::vector<Address>& senders) {
    awaited_ = {senders.begin(), senders.end()};
    give_up_ = io::Loop::now() + kListenFor;
    loop_.run();
  }
  io::UdpCounters counters() const { return udp_.counters(); }
  bool heard(Address sender) const { return !awaited_.contains(sender); }

  void receive(Time, Address from, ByteView) override { awaited_.erase(from); }
  void advance(Time) override { loop_.stop(); }
  Time deadline() const override { return awaited_.empty() ? Time() : give_up_; }

 private:
  io::Loop loop_;
  io::Udp udp_;
  std::set<Address> awaited_;
  Time give_up_;

 public:
  io::Port port;
};

bool ask_interface(const std::string& interface, std::uint32_t question, ifreq& request) {
  const os::Descriptor fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(fd.get(), question, &request) == 0;
}

Finding check_mtu(const std::string& interface) {
  ifreq request{};
  if (!ask_interface(interface, SIOCGIFMTU, request)) {
    return {"MTU", interface, Verdict::kFailure, "there is no such interface"};
  }
  return {"MTU", interface, request.ifr_mtu >= kMtu ? Verdict::kOk : Verdict::kFailure,
          fmt::format("{}, where datagrams need {}", request.ifr_mtu, kMtu)};
}

Finding check_carrier(const std::string& interface) {
  ifreq request{};
  const bool runs =
      ask_interface(interface, SIOCGIFFLAGS, request) && (request.ifr_flags & IFF_RUNNING) != 0;
  return {"carrier", interface, runs ? Verdict::kOk : Verdict::kFailure,
          runs ? "the link is up" : "the link is down: check the cable, and `ip link`"};
}

// Admission trusts the budgets, so over a slower link every viewer loses film.
Finding check_speed(const std::string& interface, double budget_kbps) {
  const double needed = kWithHeaders * budget_kbps / 1000;
  ethtool_cmd link{.cmd = ETHTOOL_GSET};
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&link);
  const int speed = ask_interface(interface, SIOCETHTOOL, request)
                        ? static_cast<int>(ethtool_cmd_speed(&link))
                        : SPEED_UNKNOWN;
  const bool known = speed > 0;  // loopback and most virtual interfaces name none
  return {"link speed", interface, known && speed < needed ? Verdict::kWarning : Verdict::kOk,
          fmt::format("{}, where the budgets may send {:.0f} Mbit/s",
                      known ? fmt::format("{} Mbit/s", speed) : "not reported", needed)};
}

// Sends a train as the node would, to the last of its groups, but with a TTL of 0. Being a member
// keeps that on this machine. Whether it comes back says nothing, since a firewall need not let it.
Finding check_multicast(const Cluster& cluster, const Node& node, const std::string& interface) {
  try {
    Ear ear(node.address.ip, {.join_interface = interface, .send_interface = interface});
    const GroupRange groups = cluster.groups(node.name);
    const Address group = groups[groups.count - 1];
    auto block =
        std::make_shared<wire::Block>(wire::BlockName(), wire::Shape{8 * wire::kMaxPayload});
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      std::ranges::fill(block->payload(slot), 0);
    }
    ear.port.join(group, ear.port.address());
    if (const int error = ear.counters().last_join_failure.error; error != 0) {
      throw Error("cannot join a group on {}: {}", interface,
                  std::system_category().message(error));
    }
    ear.port.send(group, wire::Train{block});
    if (const int error = ear.counters().last_send_drop.error; error != 0) {
      throw Error(
          "cannot send a segmented multicast on {}: {}; check its MTU, its transmit checksum "
          "offload and the firewall",
          interface, std::system_category().message(error));
    }
    return {"multicast", node.name.to_string(), Verdict::kOk, "sends and joins on " + interface};
  } catch (const Error& error) {
    return {"multicast", node.name.to_string(), Verdict::kFailure, error.what()};
  }
}

// Those of `nodes` whose beacons come here, listening as a box or a gateway would.
std::set<Address> hear_beacons(const Cluster& cluster, const std::vector<Node>& nodes,
                               const std::string& interface) {
  for (const Node& reachable : nodes) {
    std::uint32_t ip = 0;
    try {
      ip = io::local_ip_toward(reachable.address);
    } catch (const Error&) {
      continue;
    }
    Ear ear(ip, {.join_interface = interface, .relays = cluster.relays(), .own_ip = ip});
    std::set<Address> senders;
    for (const Node& node : nodes) {
      ear.port.join(cluster.beacon(node.name), node.address);
      senders.insert(node.address);
    }
    ear.listen({senders.begin(), senders.end()});
    std::erase_if(senders, [&](Address sender) { return !ear.heard(sender); });
    return senders;
  }
  return {};
}

// Hearing an access node's beacon proves that the network carries its multicast to here. Of the
// nodes, only a gateway needs that.
std::vector<Finding> check_beacons(const Cluster& cluster, const std::vector<Node>& local) {
  const bool watches = local.empty() || std::ranges::any_of(local, [](const Node& node) {
                         return node.name.role == Role::kGateway;
                       });
  const bool on_plant = !local.empty() && if_nametoindex(cluster.plant.interface.c_str()) != 0;
  const std::vector<Node> nodes = cluster.all(Role::kAccess);
  const std::set<Address> heard =
      hear_beacons(cluster, nodes, on_plant ? cluster.plant.interface : "");
  std::vector<Finding> findings;
  for (const Node& node : nodes) {
    if (heard.contains(node.address)) {
      findings.push_back({"beacon", node.name.to_string(), Verdict::kOk, "heard"});
    } else if (watches) {
      findings.push_back({"beacon", node.name.to_string(), Verdict::kWarning,
                          "not heard; if it is running and its boxes are on this network, check "
                          "plant.ttl and IGMP"});
    }
  }
  return findings;
}

// An entry for each group that a node sends to, and each box on its subnet. Only the machine's
// first network namespace shows the limit.
std::optional<Finding> check_neighbors(double streams) {
  double limit = 0;
  if (!(std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> limit)) return std::nullopt;
  const double needed = 2 * streams;
  return Finding{"neighbors", "net.ipv4.neigh.default.gc_thresh3",
                 limit >= needed ? Verdict::kOk : Verdict::kWarning,
                 fmt::format("{:.0f} entries, past which sends fail; the budgets may need {:.0f}",
                             limit, needed)};
}

}  // namespace

std::vector<Finding> check_network(const Cluster& cluster, const std::vector<Node>& local) {
  std::vector<Finding> findings;
  std::set<std::string> interfaces;
  std::map<std::string, double> budget_kbps;  // by the interface that sends it
  for (const Node& node : local) {
    const Role role = node.name.role;
    if (role != Role::kServer && role != Role::kAccess) continue;
    const auto or_own = [&](const cluster::Hop& hop) {
      return hop.interface.empty() ? io::interface_with(node.address.ip) : hop.interface;
    };
    const std::string sends_on = or_own(role == Role::kServer ? cluster.core : cluster.plant);
    interfaces.insert({sends_on, or_own(cluster.core)});
    budget_kbps[sends_on] += cluster.as_run_by(node.name).budgets.kbps_of(role);
    if (cluster.relays().empty()) findings.push_back(check_multicast(cluster, node, sends_on));
  }
  for (const std::string& interface : interfaces) {
    findings.insert(findings.end(), {check_mtu(interface), check_carrier(interface)});
  }
  for (const auto& [interface, kbps] : budget_kbps) {
    findings.push_back(check_speed(interface, kbps));
  }
  double streams = 0;
  for (const auto& [interface, kbps] : budget_kbps) streams += kbps / cluster.budgets.bitrate_kbps;
  if (const auto finding = check_neighbors(streams); finding && streams > 0) {
    findings.push_back(*finding);
  }
  std::ranges::move(check_beacons(cluster, local), std::back_inserter(findings));
  return findings;
}

}  // namespace kvod::upkeep
