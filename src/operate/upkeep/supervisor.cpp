#include "operate/upkeep/supervisor.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/io/loop.h"
#include "base/os/descriptor.h"
#include "base/os/log.h"

namespace kvod::upkeep {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using cluster::Cluster;

constexpr Duration kTimeToStart = 120s;
constexpr Duration kRestartEvery = 1s;
constexpr Seconds kSynchBuffer = 1400;  // 1 GiB at 6 Mbit/s, since all nodes share one machine

os::Descriptor lock(const fs::path& folder) {
  fs::create_directories(folder);
  const std::string action = "open " + folder.string();
  os::Descriptor fd(os::checked(open(folder.c_str(), O_RDONLY | O_CLOEXEC), action));
  if (flock(fd.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("the cluster in {} is running already", folder.string());
  }
  return fd;
}

void create(const fs::path& folder, const LocalWishes& wishes) {
  cluster::LoopbackSlice::Size size{.gateway = true,
                                    .recorders = wishes.recorders.value_or(2),
                                    .api_nodes = wishes.api_nodes.value_or(1)};
  size.servers = wishes.servers.value_or(size.servers);
  size.access_nodes = wishes.access_nodes.value_or(size.access_nodes);
  Cluster cluster = cluster::LoopbackSlice().lay_out(folder, size);
  cluster.budgets.synch_buffer_s = kSynchBuffer;
  cluster.budgets.bitrate_kbps = wishes.bitrate_kbps.value_or(cluster.budgets.bitrate_kbps);
  cluster.budgets.max_bitrate_kbps = wishes.max_bitrate_kbps;
  cluster.generated.titles = wishes.generated_titles.value_or(0);
  for (const cluster::Node& node : cluster.nodes) {
    for (const fs::path& inbox : node.inbox) fs::create_directories(inbox);
  }
  cluster::save(cluster);
}

void check(const Cluster& cluster, const LocalWishes& wishes) {
  const auto agree = [&](std::string_view flag, auto wish, auto fact) {
    if (wish && *wish != fact) {
      throw UsageError(
          "{} is for a new cluster, and this one has {}: edit {}, or use another --state", flag,
          fact, cluster.file.string());
    }
  };
  agree("--servers", wishes.servers, cluster.all(cluster::Role::kServer).size());
  agree("--access-nodes", wishes.access_nodes, cluster.all(cluster::Role::kAccess).size());
  agree("--recorders", wishes.recorders, cluster.all(cluster::Role::kRecorder).size());
  agree("--api-nodes", wishes.api_nodes, cluster.all(cluster::Role::kApi).size());
  agree("--generated-titles", wishes.generated_titles, cluster.generated.titles);
  agree("--bitrate-kbps", wishes.bitrate_kbps, cluster.budgets.bitrate_kbps);
  agree("--max-bitrate-kbps", wishes.max_bitrate_kbps,
        cluster.budgets.max_bitrate_kbps.value_or(cluster.budgets.bitrate_kbps));
}

}  // namespace

void supervise(const fs::path& folder, const LocalWishes& wishes,
               const std::function<void(const Cluster&)>& ready) {
  const os::Descriptor folder_lock = lock(folder);
  if (!fs::exists(folder / "cluster.toml")) create(folder, wishes);
  const Cluster cluster = cluster::load(folder);
  check(cluster, wishes);

  const cluster::LoopbackSlice slice(cluster);
  cluster::LocalCluster local(cluster);
  local.start_all();
  local.wait_until_healthy(kTimeToStart);

  io::Loop loop;
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  io::Timer restart(loop, [&](Time now) {
    for (const cluster::NodeName name : local.take_crashed()) {
      os::log(fmt::format("{} has exited, and is started again; its log is {}\n", name.to_string(),
                          cluster.log_file(name).string()));
      local.start(name);
    }
    restart.set(now + kRestartEvery);
  });
  restart.set(io::Loop::now());
  ready(cluster);
  loop.run();
}

}  // namespace kvod::upkeep
