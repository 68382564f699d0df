#pragma once

#include "base/io/block_pool.h"
#include "base/io/core_meter.h"
#include "base/io/lane_threads.h"
#include "base/io/strain_meter.h"
#include "base/io/udp.h"
#include "operate/cluster/credentials.h"
#include "operate/daemon/harness.h"
#include "operate/daemon/live_directory.h"
#include "operate/daemon/network_troubles.h"
#include "operate/daemon/service.h"
#include "operate/daemon/trouble_log.h"
#include "service/store/etcd/reachability.h"

namespace kvod::daemon {

// What `kvod server` and `kvod access` have in common: the loop, the sockets, the directory, the
// log and the administration port. A Service is built on it and then run by it.
class Shell {
 public:
  Shell(const cluster::Cluster& cluster, cluster::NodeName name, const MakeHarness& harness);

  void run(Service& service);

  const cluster::Cluster& cluster;
  const cluster::Node& node;
  const auth::Keys keys;
  const store::StoreConfig store;
  const std::uint64_t incarnation;  // drawn at each start

  io::Loop& loop() { return loop_; }
  wire::Network& network() { return harness_ ? harness_->network() : port_; }
  wire::Lanes& lanes() { return lanes_; }
  media::Shelf& disk(media::Shelf& own) { return harness_ ? harness_->wrap(own) : own; }
  const Directory& directory() const { return directory_.get(); }
  const Directory& stored_directory() const { return directory_.stored(); }
  const media::GeneratedCatalog& generated() const { return directory_.generated(); }

 private:
  Json status(const Service& service, Time now) const;
  Troubles troubles(const Service& service, Time now) const;
  void close_seconds(Service& service, Time now);
  void log_changes(const Json& status);

  Time started_ = io::Loop::now();
  std::unique_ptr<io::BlockPool> pool_;  // outlives every block; a small node has none
  io::Loop loop_;
  io::Udp udp_;
  io::Port port_;
  std::unique_ptr<Harness> harness_;
  io::LaneThreads lanes_;
  LiveDirectory directory_;
  double streams_sent_ = 0;  // over the last whole second
  Seconds merging_ = 0;
  io::StrainMeter strain_;
  io::CoreMeter cores_;
  NetworkTroubles network_troubles_;
  store::Reachability store_reachability_{store};
  TroubleLog trouble_log_;
  Json logged_ = Json::object();
};

}  // namespace kvod::daemon
