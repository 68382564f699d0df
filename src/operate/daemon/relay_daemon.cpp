#include <spdlog/spdlog.h>

#include "base/core/program.h"
#include "base/io/udp.h"
#include "operate/cluster/credentials.h"
#include "operate/daemon/admin_server.h"
#include "operate/daemon/daemon.h"
#include "operate/daemon/network_troubles.h"
#include "operate/daemon/trouble_log.h"
#include "service/relay/relay.h"

namespace kvod::daemon {

void run_relay(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::NodeName name{cluster::Role::kRelay, id};
  io::raise_file_limit();
  io::Loop loop;
  io::Udp udp(loop, {.dscp = cluster.plant.dscp, .gro = cluster.gro, .sends_to_many = true});
  io::Port port(udp, cluster.node(name).address);
  // The same after a restart, so that senders' cookies stay good.
  relay::Relay relay(port, cluster::load_keys(cluster).derive(name.to_string()).current);
  port.drive(relay);

  io::Timer report(loop, [&](Time now) {
    const relay::Relay::Counters& counters = relay.counters();
    spdlog::info(
        "memberships={} carried={} copies={} malformed={} unproven={} refused={} overflows={} "
        "drops={}",
        relay.memberships(), counters.carried, counters.copies, counters.malformed,
        counters.unproven, counters.refused, udp.counters().receive_overflows,
        udp.counters().send_drops);
    report.set(now + std::chrono::seconds(10));
  });
  report.set(Time());
  NetworkTroubles network;
  TroubleLog trouble_log;
  io::Timer look(loop, [&](Time now) {
    network.add({udp.counters()});
    trouble_log.note(now, network.troubles());
    look.set(now + std::chrono::seconds(1));
  });
  look.set(Time());
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  const auto status = [&, started = io::Loop::now()](Time now) -> Json {
    constexpr Duration kTimeToBeJoined = std::chrono::seconds(3);  // members take about a second
    const bool is_joined = now > started + kTimeToBeJoined;
    return {{"node", name.to_string()},
            {"role", cluster::facts_of(name.role).name},
            {"version", program_release()},
            {"healthy", is_joined},
            {"trouble", is_joined ? Json() : Json("its members are still joining")},
            {"troubles", network.troubles()},
            {"uptime_s", to_seconds(now - started)}};
  };
  const AdminServer admin(cluster.node(name).address, cluster::load_keys(cluster), {loop, status});
  loop.run();
}

}  // namespace kvod::daemon
