#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "lab/viewer/viewer.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// The `index`-th of `count` equal parts of an audience.
struct Slice {
  int index = 0;
  int count = 1;

  // Seats are dealt in blocks of neighbors. A host with few seats so hears few access nodes, and
  // one with many does not have all its boxes fail over at once through its one link.
  std::vector<SeatIndex> seats(const Audience& audience) const;
  std::string name() const;  // "boxes-2-of-8"
};

struct HostProgress {
  Progress viewers;
  double lag_ms = 0;  // the longest that the host itself was late, in the last second
  std::uint64_t overflows = 0;

  void add(const HostProgress& other);
  nlohmann::json to_json() const;
  static HostProgress from_json(const nlohmann::json& json);
};

// Prints a line if `t` is in a fifth second.
void show_progress(Seconds t, double server_streams, const HostProgress& progress);

struct BoxHost {
  Slice slice;
  std::int64_t start_unix_s = 0;
  std::uint32_t ip = 0;  // of the boxes' sockets; 0: this machine's, toward the access nodes
  SubscriberId first_subscriber{1};
  double verified_share = 1;  // of the seats; see Stage
  std::filesystem::path out;
  std::function<void(Seconds t, const HostProgress&)> each_second;
};

// Plays a slice's viewers on real sockets, behind their emulated lines, on this thread, and writes
// their history. False if SIGINT or SIGTERM ended it early.
bool host_boxes(const BoxHost& host, const Audience& audience, const cluster::Cluster& cluster);

}  // namespace kvod::lab
