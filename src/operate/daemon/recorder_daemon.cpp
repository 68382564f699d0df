#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/io/loop.h"
#include "film/capture/recorder.h"
#include "film/guide/channels.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/program_status.h"
#include "operate/daemon/admin_server.h"
#include "operate/daemon/daemon.h"
#include "operate/daemon/trouble_log.h"
#include "operate/upkeep/purge.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/reachability.h"

namespace kvod::daemon {
namespace {

Json describe_recordings(const capture::Recorder::Status& status) {
  Json recordings = Json::object();
  for (const auto& [name, take] : status.takes) {
    recordings["blocks"][name] = take.blocks;
    recordings["written"][name] = take.written;
    recordings["kept"][name] = take.kept;
    recordings["mended"][name] = take.mended;
    recordings["missing_frames"][name] = take.missing_frames;
    recordings["behind_s"][name] = take.behind;
  }
  return recordings;
}

// A recorder's threads may each be waiting for a store or a server that hangs. It is made to be
// killed at any moment, so only its spools are worth a wait, and those write ten times a second.
void exit_unless_stopped_soon(const std::stop_token& has_stopped) {
  constexpr Duration kTimeToStop = std::chrono::seconds(2);
  if (store::rest(has_stopped, kTimeToStop)) std::_Exit(0);
}

// Other troubles name a store that does not answer, and `kvod status` a guide that runs out.
void order_past_the_guides(const std::stop_token& stop, const store::StoreConfig& config,
                           const store::AgreedClock& clock) {
  const auto date = [&clock] {
    const std::optional<Date> now = clock.date(io::Loop::now());
    if (!now) throw Error("the members have not told the date");
    return *now;
  };
  guide::Channels channels(config, date, stop);
  while (store::rest(stop, std::chrono::seconds(2))) {
    try {
      channels.order_past_the_guides();
    } catch (const Error& error) {
      spdlog::debug("orders nothing past the guides: {}", error.what());
    }
  }
}

}  // namespace

void run_recorder(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kRecorder, id});
  const auth::Keys keys = cluster::load_keys(cluster);
  const store::StoreConfig store = cluster::store_config(cluster, node);
  const Time started = io::Loop::now();
  std::jthread deadline;  // first, so that it outlasts the others
  const store::AgreedClock clock(store);
  const store::Reachability reachability(store);
  const capture::Recorder recorder(
      {.recorder = id,
       .ip = node.address.ip,
       .folder = node.folder,
       .cluster = {store, keys, cluster.all(cluster::Role::kServer).size()},
       .in_file = cluster.directory(),
       .is_still_needed =
           std::bind_front(&upkeep::NeedOfTitles::is_still_needed, upkeep::NeedOfTitles(cluster)),
       .agreed_date = [&clock] { return clock.date(io::Loop::now()); }});

  const std::jthread past_the_guides(order_past_the_guides, std::cref(store), std::cref(clock));

  const auto troubles = [&] {
    return joined({recorder.status().troubles, reachability.troubles()});
  };
  const auto status = [&](Time now) -> Json {
    const capture::Recorder::Status own = recorder.status();
    const auto covers = recorder.covers();
    rusage used{};
    getrusage(RUSAGE_SELF, &used);
    Json all{{"node", node.name.to_string()},
             {"role", cluster::facts_of(node.name.role).name},
             {"healthy", own.has_read_orders},
             {"trouble", own.has_read_orders ? Json() : Json("waiting for the store")},
             {"troubles", troubles()},
             {"uptime_s", to_seconds(now - started)},
             {"cpu_s", 1.0 * std::clock() / CLOCKS_PER_SEC},
             {"peak_memory_bytes", used.ru_maxrss * 1024},
             {"recorders_counted_on", own.counted_on},
             {"covers", covers ? Json(*covers) : Json()},
             {"recordings", describe_recordings(own)}};
    all.update(cluster::program_status());
    return all;
  };

  io::Loop loop;
  TroubleLog trouble_log;
  io::Timer look(loop, [&](Time now) {
    trouble_log.note(now, troubles());
    look.set(now + std::chrono::seconds(1));
  });
  look.set(started);
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  const AdminServer admin(node.second_address(), keys, {loop, status});
  spdlog::info("kvod {} records feeds, with administration at http://{}", program_release(),
               node.second_address().to_string());
  loop.run();
  spdlog::info("stopped");
  deadline = std::jthread(exit_unless_stopped_soon);
}

}  // namespace kvod::daemon
