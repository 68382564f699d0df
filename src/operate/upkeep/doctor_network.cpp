#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <map>
#include <set>

#include "base/io/interfaces.h"
#include "base/io/socket.h"
#include "base/os/descriptor.h"
#include "operate/cluster/admin_client.h"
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

  // Until `datagrams` have come from each of `senders`, or time runs out.
  void listen(const std::vector<Address>& senders, std::size_t datagrams) {
    awaited_ = {senders.begin(), senders.end()};
    enough_ = datagrams;
    give_up_ = io::Loop::now() + kListenFor;
    loop_.run();
  }
  bool heard(Address sender) const { return !awaited_.contains(sender); }

  void receive(Time, Address from, ByteView) override {
    if (++counts_[from] >= enough_) awaited_.erase(from);
  }
  void advance(Time) override { loop_.stop(); }
  Time deadline() const override { return awaited_.empty() ? Time() : give_up_; }

 private:
  io::Loop loop_;
  io::Udp udp_;
  std::set<Address> awaited_;
  std::map<Address, std::size_t> counts_;
  std::size_t enough_ = 0;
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

// Multicasts a train to itself with a TTL of 0, on a port that no node uses.
Finding check_multicast(const Cluster& cluster, const Node& node, const std::string& interface) {
  try {
    Ear ear(node.address.ip, {.join_interface = interface, .send_interface = interface});
    const Address group{cluster.groups(node.name).first.ip, ear.port.address().port};
    auto block =
        std::make_shared<wire::Block>(wire::BlockName(), wire::Shape{8 * wire::kMaxPayload});
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      std::ranges::fill(block->payload(slot), 0);
    }
    ear.port.join(group, ear.port.address());
    ear.port.send(group, wire::Train{block});
    ear.listen({ear.port.address()}, block->count());
    if (!ear.heard(ear.port.address())) {
      throw Error(
          "a segmented multicast on {} did not come back: check its MTU, its MULTICAST flag, "
          "its transmit checksum offload and the firewall",
          interface);
    }
    return {"multicast", node.name.to_string(), Verdict::kOk, "sends and joins on " + interface};
  } catch (const Error& error) {
    return {"multicast", node.name.to_string(), Verdict::kFailure, error.what()};
  }
}

// Hearing a running access node's beacon proves that the network carries its multicast to here.
std::vector<Finding> check_beacons(const Cluster& cluster) {
  std::vector<Finding> findings;
  std::vector<Node> running;
  for (const Node& node : cluster.all(Role::kAccess)) {
    if (cluster::is_healthy(node)) {
      running.push_back(node);
    } else {
      findings.push_back({"beacon", node.name.to_string(), Verdict::kWarning,
                          "the node is not serving, so its multicast cannot be checked"});
    }
  }
  if (running.empty()) return findings;

  const std::uint32_t ip = io::local_ip_toward(running.front().address);
  Ear ear(ip, {.relays = cluster.relays(), .own_ip = ip});
  std::vector<Address> senders;
  for (const Node& node : running) {
    ear.port.join(cluster.beacon(node.name), node.address);
    senders.push_back(node.address);
  }
  ear.listen(senders, 1);
  for (const Node& node : running) {
    const bool heard = ear.heard(node.address);
    findings.push_back(
        {"beacon", node.name.to_string(), heard ? Verdict::kOk : Verdict::kWarning,
         heard ? "heard" : "not heard; if boxes are on this network, check plant.ttl and IGMP"});
  }
  return findings;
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
    budget_kbps[sends_on] += cluster.budgets.kbps_of(role);
    if (cluster.relays().empty()) findings.push_back(check_multicast(cluster, node, sends_on));
  }
  for (const std::string& interface : interfaces) findings.push_back(check_mtu(interface));
  for (const auto& [interface, kbps] : budget_kbps) {
    findings.push_back(check_speed(interface, kbps));
  }
  std::ranges::move(check_beacons(cluster), std::back_inserter(findings));
  return findings;
}

}  // namespace kvod::upkeep
