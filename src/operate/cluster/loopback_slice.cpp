#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "base/os/descriptor.h"
#include "operate/cluster/local.h"

namespace kvod::cluster {
namespace {

constexpr std::uint32_t kSlices = 4000;  // from 1: slice 0 has 127.0.0.1 and the local resolver
constexpr std::uint32_t kLoopback = 0x7F000000;
constexpr int kSliceBits = 12;
constexpr std::uint16_t kFirstGroupPort = 20'000;  // ends below the kernel's own choices

// Where each role's addresses begin within a slice.
constexpr std::uint32_t kGateway = 1;
constexpr std::uint32_t kApi = 2;
constexpr std::uint32_t kStore = 10;
constexpr std::uint32_t kRecorders = 20;
constexpr std::uint32_t kServers = 257;
constexpr std::uint32_t kAccessNodes = 1281;
constexpr std::uint32_t kBoxes = 2048;
constexpr std::uint32_t kStoreMachines = 3;
constexpr std::uint32_t kMostOfARole = 512;  // as many as the default multicast ranges hold

std::uint32_t ip_in(std::uint32_t slice, std::uint32_t offset) {
  return kLoopback + (slice << kSliceBits) + offset;
}

}  // namespace

LoopbackSlice::LoopbackSlice() {
  const std::uint32_t start = std::random_device()() % kSlices;
  for (std::uint32_t i = 0; i < kSlices; ++i) {
    if (claim(1 + (start + i) % kSlices)) return;
  }
  throw Error("all {} slices of the loopback network are in use", kSlices);
}

LoopbackSlice::LoopbackSlice(const Cluster& cluster) {
  for (const Node& node : cluster.nodes) {
    if (node.address.ip >> 24 != kLoopback >> 24) {
      throw UsageError("{}: {} is not on loopback, so it must be started by its own command",
                       cluster.file.string(), node.name.to_string());
    }
  }
  if (!claim((cluster.nodes.front().address.ip - kLoopback) >> kSliceBits)) {
    throw Error("the cluster of {} is running already", cluster.file.string());
  }
}

// An abstract socket's name is private to the network namespace, and is freed however we end.
bool LoopbackSlice::claim(std::uint32_t number) {
  os::Descriptor fd(os::checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "kvod-loopback-slice-{}", number);
  if (bind(fd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return false;
  number_ = number;
  claim_ = std::move(fd);
  return true;
}

Cluster LoopbackSlice::lay_out(const std::filesystem::path& folder, Size size) const {
  if (size.servers > kMostOfARole || size.access_nodes > kMostOfARole) {
    throw UsageError("one machine runs at most {0} servers and {0} access nodes", kMostOfARole);
  }
  const std::filesystem::path root = std::filesystem::absolute(folder).lexically_normal();
  Cluster cluster{.file = root / "cluster.toml", .keys = root / "keys.toml"};
  cluster.core.first_group.port = kFirstGroupPort + 2 * number_;
  cluster.plant.first_group.port = cluster.core.first_group.port + 1;
  cluster.core.ttl = cluster.plant.ttl = 0;

  const auto add = [&](Role role, std::uint32_t first, std::uint32_t count) {
    for (std::uint32_t id = 0; id < count; ++id) {
      const NodeName name{role, id};
      const Address address{ip_in(number_, first + id), facts_of(role).default_port};
      cluster.nodes.push_back({name, address, root / name.file_name()});
    }
  };
  for (std::uint32_t id = 0; id < kStoreMachines * size.store_groups; ++id) {
    const NodeName name{Role::kStore, id};
    const RoleFacts& facts = facts_of(name.role);
    const std::uint32_t group = id / kStoreMachines;
    const Address address{ip_in(number_, kStore + id % kStoreMachines),
                          static_cast<std::uint16_t>(facts.default_port + group * facts.ports)};
    cluster.nodes.emplace_back(Node{name, address, root / name.file_name()}).group = group;
  }
  add(Role::kServer, kServers, size.servers);
  add(Role::kAccess, kAccessNodes, size.access_nodes);
  add(Role::kGateway, kGateway, size.gateway ? 1 : 0);
  add(Role::kRecorder, kRecorders, size.recorders);
  add(Role::kApi, kApi, size.api_nodes);
  for (Node& node : cluster.nodes) {
    if (node.name.role == Role::kApi) node.inbox = {root / "inbox"};
  }
  return cluster;
}

std::uint32_t LoopbackSlice::box_ip(std::uint32_t host) const {
  ensure(kBoxes + host < 1U << kSliceBits, "a box host lies within its slice");
  return ip_in(number_, kBoxes + host);
}

}  // namespace kvod::cluster
