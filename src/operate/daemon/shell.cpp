#include "operate/daemon/shell.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <numeric>
#include <ranges>

#include "base/io/huge_heap.h"
#include "base/os/entropy.h"
#include "base/os/resources.h"
#include "operate/cluster/program_status.h"
#include "operate/daemon/admin_server.h"
#include "protocol/transport/send/lane_set.h"

namespace kvod::io {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UdpCounters, datagrams_received, datagrams_sent, datagrams_lent,
                                   bytes_sent, receive_overflows, send_drops, join_failures, groups)
}

namespace kvod::daemon {
namespace {

using namespace std::chrono_literals;
using cluster::Role;

constexpr Duration kTick = 20ms;
constexpr Duration kWeighEvery = 100ms;
constexpr Duration kWeighCoresEvery = 1s;
// Half of what one can read. Workers beyond the need only add wake-ups.
constexpr double kKbpsPerReader = 16e6;
constexpr double kKbpsWorthAPool = 1e5;
// A server has a block to send about every millisecond, and its film is not needed so promptly.
constexpr Duration kServerNapsLonger = 4ms;
// A node that sends fewer would gain nothing for the memory that huge pages keep.
constexpr double kStreamsWorthHugePages = 100;
// An access node takes in gigabits, and a stock kernel lets one socket hold a single block.
constexpr int kAccessLanes = io::kControlLanes + 31;  // a prime spreads titles whatever their ids

// The heap rounds real films' blocks up by a fifth, which only a small buffer can afford.
constexpr std::size_t kMostOnTheHeap = std::size_t{1536} << 20;

// Beside the film: its headers, the blocks on their way in and out or at rest, and the gaps.
std::size_t with_overhead(std::size_t film) { return film + film / 15 + (std::size_t{64} << 20); }

std::unique_ptr<io::BlockPool> make_pool(const cluster::Cluster& cluster,
                                         const cluster::Node& node) {
  constexpr Seconds kReadAhead = 2;  // for each stream
  cluster::Budgets budgets = cluster.budgets;
  if (node.name.role == Role::kServer) {
    const double kbps = budgets.kbps_of(Role::kServer);
    if (kbps < kKbpsWorthAPool) return nullptr;
    const auto film = static_cast<std::size_t>(kReadAhead * bytes_per_s(kbps));
    return std::make_unique<io::BlockPool>(with_overhead(film), cluster.reserve_buffer);
  }
  if (!cluster.reserve_buffer && budgets.synch_buffer_bytes() <= kMostOnTheHeap) return nullptr;
  if (node.flash) budgets.synch_buffer_s += kReadAhead * budgets.access_streams;
  return std::make_unique<io::BlockPool>(with_overhead(budgets.synch_buffer_bytes()),
                                         cluster.reserve_buffer);
}

// The head needs a core too.
std::size_t count_lanes(const cluster::Cluster& cluster, Role role) {
  static const std::size_t cores = os::count_cores();  // every caller must get the same number
  const cluster::Budgets& budgets = cluster.budgets;
  const Rate budget = from_streams(budgets.kbps_of(role) / budgets.bitrate_kbps);
  return cluster.lanes.value_or(
      std::min(transport::lanes_for(budget, budgets.bitrate_kbps), cores - 1));
}

io::UdpOptions udp_options(const cluster::Cluster& cluster, const cluster::Node& node,
                           const io::BlockPool* pool) {
  const bool server = node.name.role == Role::kServer;
  const double kbps = cluster.budgets.kbps_of(node.name.role);
  const int receive_workers =
      server ? 0 : cluster.receive_workers.value_or(1 + static_cast<int>(kbps / kKbpsPerReader));
  const cluster::Hop& sends_on = server ? cluster.core : cluster.plant;
  return {.join_interface = cluster.core.interface,
          .send_interface = sends_on.interface,
          .ttl = sends_on.ttl,
          .dscp = sends_on.dscp,
          .gro = cluster.gro,
          .receive_workers = receive_workers,
          .join_worker = !server,
          .lanes = receive_workers > 0 ? kAccessLanes : io::kControlLanes + 1,
          .box_lanes = server ? 0 : static_cast<int>(count_lanes(cluster, Role::kAccess)),
          .sends_to_many = true,
          .lends_from = pool,
          .relays = cluster.relays(),
          .own_ip = node.address.ip};
}

Duration nap_of_head(const cluster::Cluster& cluster, Role role) {
  if (role == Role::kServer) return cluster.nap() + kServerNapsLonger;
  if (count_lanes(cluster, role) == 0) return cluster.nap();
  return std::max(cluster.nap(), io::LaneThreads::kUnhurriedNap);
}

Seconds seconds_of(timeval time) { return time.tv_sec + time.tv_usec / 1e6; }

}  // namespace

Shell::Shell(const cluster::Cluster& cluster, cluster::NodeName name, const MakeHarness& harness)
    : cluster(cluster),
      node(cluster.node(name)),
      keys(cluster::load_keys(cluster)),
      store(cluster::store_config(cluster, node)),
      incarnation(os::fresh_seed()),
      pool_(make_pool(cluster, node)),
      loop_(nap_of_head(cluster, name.role)),
      udp_(loop_, udp_options(cluster, node, pool_.get())),
      port_(udp_, node.address),
      harness_(harness ? harness(loop_, port_) : nullptr),
      lanes_(loop_, port_, count_lanes(cluster, name.role), cluster.nap(),
             harness_ ? std::bind_front(&Harness::wrap_lane, harness_.get())
                      : io::LaneThreads::Wrap()),
      directory_(loop_, cluster) {}

void Shell::run(Service& service) {
  // Until it has read the catalog the node is silent, rather than deny that titles exist.
  const auto directory_changed = [&](const std::vector<TitleId>& titles) {
    const auto servers = std::views::values(directory().servers);
    udp_.expect_film_from({servers.begin(), servers.end()});
    port_.drive(service.endpoint());
    service.directory_changed(titles);
  };
  directory_.keep_what_is_heard_by(service);
  directory_.follow(store, directory_changed,
                    {{node.name.to_string(), node.folder, node.name.role != Role::kServer}});
  io::Timer tick(loop_, [&](Time now) {
    if (harness_) harness_->sample(service.buffered());
    close_seconds(service, now);
    tick.set(now + kTick);
  });
  tick.set(started_);
  os::ThreadClocks clocks;
  io::Timer weigh(loop_, [&](Time now) {
    service.note_strain(
        now, strain_.read(now, clocks.read_awake(now), os::allowed_cores(), cores_.share()));
    weigh.set(now + kWeighEvery);
  });
  weigh.set(started_);
  // A passing job, such as an ingest, is a stranger: it must not shut the door while it runs.
  os::SiblingClocks siblings{
      {"server", "access", "store", "gateway", "recorder", "relay", "api", "boxes", "crowd"}};
  io::Timer weigh_cores(loop_, [&](Time now) {
    cores_.read(now, siblings.read(), os::count_processors());
    weigh_cores.set(now + kWeighCoresEvery);
  });
  weigh_cores.set(started_);
  const io::StopSignals signals(loop_, [this](Time) { loop_.stop(); });
  const AdminServer admin(
      node.second_address(), keys,
      {loop_, [&](Time now) { return status(service, now); }, &directory(), &service});

  spdlog::info("kvod {} is at UDP {}, with administration at http://{}", program_release(),
               node.address.to_string(), node.second_address().to_string());
  loop_.run();
  spdlog::info("stopped");
}

Json Shell::status(const Service& service, Time now) const {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  Json status = service.status(now);
  if (!directory_.has_read_store()) status["trouble"] = "waiting for the store";
  status["budget"]["stream_bytes_per_s"] = bytes_per_s(cluster.budgets.bitrate_kbps);
  status.update({{"node", node.name.to_string()},
                 {"role", cluster::facts_of(node.name.role).name},
                 {"incarnation", fmt::format("{:016x}", incarnation)},
                 {"healthy", status.at("trouble").is_null()},
                 {"troubles", troubles(service, now)},
                 {"uptime_s", to_seconds(now - started_)},
                 {"cpu_s", seconds_of(used.ru_utime) + seconds_of(used.ru_stime)},
                 {"peak_memory_bytes", used.ru_maxrss * 1024},
                 {"lanes", lanes_.count()},
                 {"titles", directory().titles().size()},
                 {"streams_sent", streams_sent_},
                 {"udp", udp_.counters()}});
  status.update(cluster::program_status());
  if (node.name.role == Role::kAccess) status["merging_s"] = merging_;
  for (const Address relay : udp_.silent_relays()) {
    status["silent_relays"].push_back(relay.to_string());
  }
  return status;
}

Troubles Shell::troubles(const Service& service, Time now) const {
  Troubles all = service.troubles(now);
  std::ranges::move(network_troubles_.troubles(), std::back_inserter(all));
  std::ranges::move(store_reachability_.troubles(), std::back_inserter(all));
  std::ranges::move(directory_.troubles(), std::back_inserter(all));
  return all;
}

void Shell::close_seconds(Service& service, Time now) {
  const std::deque<io::Usage> seconds = udp_.take_usage();
  if (seconds.empty()) return;
  const auto& bytes = seconds.back().payload_bytes;
  streams_sent_ =
      std::reduce(bytes.begin(), bytes.end()) / bytes_per_s(cluster.budgets.bitrate_kbps);
  if (streams_sent_ >= kStreamsWorthHugePages) io::use_huge_pages_for_heap();
  const std::vector<Seconds> merge_times = service.take_merge_times();
  merging_ += std::reduce(merge_times.begin(), merge_times.end());

  const Json current = status(service, now);
  log_changes(current);
  network_troubles_.add({udp_.counters(), udp_.silent_relays()});
  trouble_log_.note(now, troubles(service, now));
  if (harness_) harness_->record(current, merge_times);
}

void Shell::log_changes(const Json& status) {
  const auto changed = [&](const char* where) {
    const Json::json_pointer pointer(where);
    const Json value = status.value(pointer, Json(0));
    const bool differs = logged_.value(where, Json(0)) != value;
    logged_[where] = value;
    return differs ? std::optional(value) : std::nullopt;
  };
  if (const auto trouble = changed("/trouble")) {
    trouble->is_null() ? spdlog::info("healthy")
                       : spdlog::warn("not healthy: {}", trouble->get<std::string>());
  }
  if (const auto up = changed("/servers_up")) spdlog::info("servers heard: {}", up->dump());
  if (const auto up = changed("/nodes_up")) spdlog::info("access nodes heard: {}", up->dump());
}

}  // namespace kvod::daemon
