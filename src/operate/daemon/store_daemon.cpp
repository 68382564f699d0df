#include <future>
#include <thread>

#include "base/io/loop.h"
#include "base/io/udp.h"
#include "operate/cluster/credentials.h"
#include "operate/daemon/daemon.h"
#include "service/store/catalog/silence_watch.h"
#include "service/store/level/store_level.h"
#include "service/store/member/member.h"
#include "service/store/moves/rebalance.h"
#include "service/store/subscribers/expiry.h"
#include "service/store/subscribers/forgetting.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::daemon {

void run_store_member(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kStore, id});
  const store::StoreConfig config = cluster::store_config(cluster, node).of_group(node.group);
  const std::size_t place = cluster::place_in_group(cluster, node);

  io::raise_file_limit();  // every node keeps a connection to the guard
  io::Loop loop;
  std::stop_source stop;
  const io::StopSignals signals(loop, [&](Time) { stop.request_stop(); });
  std::packaged_task member(
      [&] { store::run_member(config, place, node.folder, stop.get_token()); });
  std::future<void> outcome = member.get_future();
  const std::jthread thread([&] {
    member();
    loop.post([&](Time) { loop.stop(); });
  });
  const std::jthread expiry(
      [&](const std::stop_token& ended) { store::run_expiry(config, place, ended); });
  const std::jthread leveling(
      [&](const std::stop_token& ended) { store::keep_level(config, ended); });
  const std::jthread forgetting(
      [&](const std::stop_token& ended) { store::run_forgetting(config, ended); });
  const std::jthread settling(
      [&](const std::stop_token& ended) { store::run_settling(config, place, ended); });
  std::optional<store::SilenceWatch> silences;
  if (node.group == 0) silences.emplace(config);
  std::jthread marking;
  if (node.group != 0) {
    marking = std::jthread(
        [&](const std::stop_token& ended) { store::keep_marking_whole(config, ended); });
  }
  loop.run();
  outcome.get();
}

}  // namespace kvod::daemon
