#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/core/directory.h"
#include "base/core/trouble.h"
#include "client/gateway/incidents.h"
#include "operate/cluster/cluster.h"

namespace kvod::gateway {

class Bay;

// The gateway's set-top boxes, one for each player, spread over threads by subscriber. Those
// threads never wait for a player, so no player can disturb another's box.
class Rack {
 public:
  static constexpr std::size_t kSparePlayers = 7;  // of a household, beside one for each screen

  struct Load {
    std::size_t boxes = 0;
    std::size_t private_boxes = 0;  // those that keep film of their own, up to 33 MB each
    double pressure = 0;            // see Pressure
    bool short_of_memory = false;

    // The rest of a thread's time is for the bursts that those who are watching may need.
    bool has_room() const { return pressure < 0.8 && !short_of_memory; }
    bool has_private_room() const { return has_room() && private_boxes < 500; }
  };

  Rack(const cluster::Cluster& cluster, std::size_t threads, Incidents& incidents,
       std::string hub = "");
  ~Rack();

  Load load() const { return {boxes_, private_boxes_, pressure_, short_of_memory_}; }
  Troubles troubles(Time now) const;
  void note_strain(double pressure, bool short_of_memory);
  // The part that it still has of the cores that its threads were counted for.
  void note_share_of_cores(double share) { share_of_cores_ = std::min(share, 1.0); }
  // New boxes use the directory's access nodes. Until it has any, they use the cluster file's.
  void note_access_nodes(const Directory& directory);
  std::vector<cluster::Node> access_nodes() const;

  // Closes every box, and returns once their last saves are in.
  void shut_down();

 private:
  friend class Bay;
  friend class Tuner;

  Bay& bay_of(SubscriberId subscriber);

  const cluster::Cluster& cluster_;
  Incidents& incidents_;
  const std::string hub_;  // of its boxes; empty for any
  std::atomic<std::size_t> boxes_ = 0;
  std::atomic<std::size_t> private_boxes_ = 0;
  std::atomic<std::size_t> interrupted_ = 0;
  std::atomic<double> pressure_ = 0;
  std::atomic<double> share_of_cores_ = 1;
  std::atomic<bool> short_of_memory_ = false;
  std::atomic<Time> unanswered_at_ = Time::min();
  mutable std::mutex mutex_;
  std::vector<cluster::Node> access_nodes_;
  std::vector<std::unique_ptr<Bay>> bays_;
};

}  // namespace kvod::gateway
