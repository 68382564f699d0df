#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/io/interfaces.h"
#include "base/io/socket.h"
#include "base/os/descriptor.h"
#include "base/os/resources.h"
#include "base/tls/certificate.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/doctor.h"
#include "service/store/member/etcd_process.h"

namespace kvod::upkeep {
namespace {

namespace fs = std::filesystem;
using cluster::Cluster;
using cluster::Node;
using cluster::Role;

constexpr double kGiB = 1 << 30;
// Each save waits for one, and a member that is much slower loses its elections.
constexpr Seconds kSlowestSync = 0.05;

Verdict warn_unless(bool good) { return good ? Verdict::kOk : Verdict::kWarning; }

Finding check_keys(const Cluster& cluster) {
  try {
    cluster::load_keys(cluster);
  } catch (const Error& error) {
    return {"keys", cluster.keys, Verdict::kFailure, error.what()};
  }
  const bool secret =
      (fs::status(cluster.keys).permissions() & fs::perms::others_all) == fs::perms::none;
  return {"keys", cluster.keys, secret ? Verdict::kOk : Verdict::kFailure,
          secret ? "closed to other users" : "every user may read them: chmod o= the file"};
}

Finding check_socket_limit(const std::string& name) {
  long bytes = 0;
  std::ifstream("/proc/sys/net/core/" + name) >> bytes;
  const bool enough = bytes >= io::kSocketBufferBytes;
  return {"socket buffers", "net.core." + name, warn_unless(enough),
          enough
              ? fmt::format("{} bytes", bytes)
              : fmt::format("{} bytes, so bursts are lost and sent again: sysctl -w net.core.{}={}",
                            bytes, name, io::kSocketBufferBytes)};
}

// An access node opens a socket for each group that it joins, and a server a file for each film.
Finding check_open_files(const Cluster& cluster, const std::vector<Node>& local) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  double streams = cluster.budgets.access_streams;
  for (const Node& node : local) streams = std::max(streams, node.streams.value_or(0));
  const double needed = 2 * streams + 1024;
  return {"open files", "hard limit", warn_unless(files.rlim_max >= needed),
          fmt::format("{}, where the budgets may need {:.0f}", files.rlim_max, needed)};
}

Finding check_memory(const Cluster& cluster, std::size_t access_nodes) {
  const double film = cluster.budgets.synch_buffer_s * bytes_per_s(cluster.budgets.bitrate_kbps);
  const double needed = access_nodes * (1.1 * film + kGiB / 4);
  const auto present = static_cast<double>(os::allowed_memory_bytes());
  return {
      "memory", "budgets.synch_buffer_s", present >= needed ? Verdict::kOk : Verdict::kFailure,
      fmt::format("full synch buffers need {:.1f} GiB, and this machine or container has {:.1f}",
                  needed / kGiB, present / kGiB)};
}

Finding check_etcd() {
  try {
    store::check_etcd_version();
    return {"etcd", "PATH", Verdict::kOk, "a version that the store takes"};
  } catch (const Error& error) {
    return {"etcd", "PATH", Verdict::kFailure, error.what()};
  }
}

// The middle of a few small durable writes to a file with no name.
Seconds time_syncs(const fs::path& folder) {
  const std::string action = "write in " + folder.string();
  const os::Descriptor file(os::checked(open(folder.c_str(), O_TMPFILE | O_WRONLY, 0600), action));
  std::array<Seconds, 5> times{};
  for (Seconds& time : times) {
    const Time start = io::Loop::now();
    os::checked(write(file.get(), action.data(), action.size()), action);
    os::checked(fdatasync(file.get()), action);
    time = to_seconds(io::Loop::now() - start);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Finding check_disk(const Node& node) {
  try {
    fs::path folder = node.folder;
    while (!fs::exists(folder)) folder = folder.parent_path();
    const Seconds sync = time_syncs(folder);
    const double free = fs::space(folder).available / kGiB;
    const bool quick = node.name.role != Role::kStore || sync <= kSlowestSync;
    const bool keeps_much = node.name.role == Role::kStore || node.name.role == Role::kServer;
    const bool roomy = free >= (keeps_much ? 2 : 0.1);
    return {"disk", node.name.to_string(), warn_unless(quick && roomy),
            fmt::format("{:.1f} GiB free; a durable write takes {:.1f} ms", free, sync * 1000)};
  } catch (const std::runtime_error& error) {
    return {"disk", node.name.to_string(), Verdict::kFailure, error.what()};
  }
}

Finding check_certificate(const Node& gateway) {
  try {
    tls::load_certificate(gateway.certificate, gateway.private_key);
    return {"certificate", gateway.name.to_string(), Verdict::kOk, "readable, with its key"};
  } catch (const Error& error) {
    return {"certificate", gateway.name.to_string(), Verdict::kFailure, error.what()};
  }
}

}  // namespace

std::vector<Finding> check_machine(const Cluster& cluster, const std::vector<Node>& local) {
  const auto count = [&](Role role) {
    return std::ranges::count(local, role, [](const Node& node) { return node.name.role; });
  };
  std::vector<Finding> findings;
  // A machine among the boxes has no node, and must not have the keys.
  if (!local.empty() || fs::exists(cluster.keys)) findings.push_back(check_keys(cluster));
  if (std::ssize(local) > count(Role::kStore)) {
    findings.insert(findings.end(), {check_socket_limit("rmem_max"), check_socket_limit("wmem_max"),
                                     check_open_files(cluster, local)});
  }
  if (count(Role::kAccess) > 0) findings.push_back(check_memory(cluster, count(Role::kAccess)));
  if (count(Role::kStore) > 0) findings.push_back(check_etcd());
  for (const Node& node : local) {
    if (cluster::has_a_folder(node.name.role)) findings.push_back(check_disk(node));
    if (!node.certificate.empty()) findings.push_back(check_certificate(node));
    if (node.flash) findings.push_back(check_flash(cluster, node));
  }
  return findings;
}

std::vector<Finding> diagnose(const Cluster& cluster) {
  std::vector<Node> local = cluster.nodes;
  std::erase_if(local,
                [](const Node& node) { return io::interface_with(node.address.ip).empty(); });
  std::vector<Finding> findings{
      {"addresses", cluster.file, warn_unless(!local.empty()),
       fmt::format("this machine has {} of the {} nodes", local.size(), cluster.nodes.size())}};
  std::ranges::move(enter_units(cluster, local), std::back_inserter(findings));
  std::ranges::move(check_machine(cluster, local), std::back_inserter(findings));
  std::ranges::move(check_network(cluster, local), std::back_inserter(findings));
  return findings;
}

}  // namespace kvod::upkeep
