#include "lab/run/private_network.h"

#include <fcntl.h>
#include <sched.h>

#include "lab/hosts/tool.h"

namespace kvod::lab {
namespace {

// The first four lie in 10.0.0.0/12, which is all local.
constexpr std::uint32_t kServers = 0x0A010001;
constexpr std::uint32_t kAccessNodes = 0x0A020001;
constexpr std::uint32_t kRelays = 0x0A030001;
constexpr std::uint32_t kBoxHosts = 0x0A040001;
constexpr std::uint32_t kStore = 0x0A100001;

void write_setting(const char* path, const std::string& value) {
  const std::string action = fmt::format("write {}", path);
  const os::Descriptor file(os::checked(open(path, O_WRONLY | O_CLOEXEC), action));
  os::checked(write(file.get(), value.data(), value.size()), action);
}

os::Descriptor current_namespace() {
  return os::Descriptor(
      os::checked(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace"));
}

void enter(const os::Descriptor& network) {
  os::checked(setns(network.get(), CLONE_NEWNET), "enter a network namespace");
}

// A new namespace inherits the machine's settings, and a strict one leaves its links mute.
void bring_up() {
  write_setting("/proc/sys/net/ipv4/conf/all/arp_ignore", "0");
  write_setting("/proc/sys/net/ipv4/conf/default/arp_ignore", "0");
  run_tool("ip link set lo up");
}

std::string path_of(const os::Descriptor& network) {
  return fmt::format("/proc/{}/fd/{}", getpid(), network.get());
}

std::vector<std::uint32_t> run_of(std::uint32_t first, int count) {
  std::vector<std::uint32_t> ips(count);
  for (std::uint32_t& ip : ips) ip = first++;
  return ips;
}

// At each join and leave, Linux walks all of an interface's groups under one lock. So each node
// sends its groups on an interface of its own, which leads nowhere and hands them back.
void add_interfaces(std::string_view hop, const std::vector<std::uint32_t>& senders) {
  for (std::size_t i = 0; i < senders.size(); ++i) {
    run_tool(fmt::format("ip link add name {0}{1} up type veth peer name far-{0}{1}", hop, i));
    run_tool(fmt::format("ip link set far-{}{} up", hop, i));
    run_tool(fmt::format("ip address add {} dev {}{}", Address{senders[i]}.host(), hop, i));
  }
}

}  // namespace

PrivateNetwork::PrivateNetwork(const ClusterSpec& spec) {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  os::checked(unshare(CLONE_NEWUSER | CLONE_NEWNET),
              "make a private network (are unprivileged user namespaces allowed?)");
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));

  // An ordinary user's PATH lacks nft.
  const char* path = std::getenv("PATH");
  setenv("PATH", fmt::format("{}:/usr/sbin", path != nullptr ? path : "/usr/bin").c_str(), 1);
  write_setting("/proc/sys/net/ipv4/ip_forward", "1");
  bring_up();
  run_tool("ip address add 10.0.0.1/12 dev lo");
  add_interfaces("core", run_of(kServers, spec.servers));
  add_interfaces("plant", run_of(kAccessNodes, spec.access_nodes));
  for (int member = 0; member < ClusterSpec::kStoreMembers; ++member) add_store_member(member);
}

void PrivateNetwork::add_store_member(int member) {
  const os::Descriptor home = current_namespace();
  os::checked(unshare(CLONE_NEWNET), "make a network namespace");
  store_namespaces_.push_back(current_namespace());
  bring_up();
  const std::string ip = Address{kStore + member}.host();
  run_tool(fmt::format("ip link add name uplink type veth peer name store{} netns {}", member,
                       path_of(home)));
  run_tool("ip link set uplink up");
  run_tool(fmt::format("ip address add {} peer 10.0.0.1 dev uplink", ip));
  run_tool("ip route add default via 10.0.0.1");

  enter(home);
  run_tool(fmt::format("ip link set store{} up", member));
  run_tool(fmt::format("ip address add 10.0.0.1 peer {} dev store{}", ip, member));
}

Machines PrivateNetwork::machines(const ClusterSpec& spec, int relays) {
  return {.store = run_of(kStore, ClusterSpec::kStoreMembers),
          .servers = run_of(kServers, spec.servers),
          .access = run_of(kAccessNodes, spec.access_nodes),
          .relays = run_of(kRelays, relays)};
}

std::vector<std::uint32_t> PrivateNetwork::box_ips(int hosts) { return run_of(kBoxHosts, hosts); }

std::vector<std::string> PrivateNetwork::entrance(int member) const {
  return {kFromPath, "nsenter", "--net=" + path_of(store_namespaces_.at(member))};
}

}  // namespace kvod::lab
