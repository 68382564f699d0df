#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/core/random.h"
#include "real_store.h"
#include "service/store/sessions/etcd_session_store.h"

namespace kvod::store {

// Boxes that save through access nodes' clients, on a thread of their own, and as boxes do: each
// asks again through the next node after half a second. Now and then one reboots, and checks that
// it gets back all that was acknowledged.
class Savers {
 public:
  struct Size {
    std::size_t boxes = 60;
    std::size_t nodes = 3;
    Duration save_every = 100ms;
    std::uint64_t reboot_every = 3;  // saves
    // If set, boxes come over this time, and repeat as real ones do: backing off, twice through
    // their own node, and then through its peer and their own in turn.
    std::optional<Duration> evening;
    std::size_t first_box = 0;  // so that several can share a store
    bool reports = false;  // each session is reported as often as a node does it, and at its end
  };
  struct Tally {
    std::vector<Seconds> save_waits;
    std::vector<Seconds> recall_waits;
    std::uint64_t reports = 0;  // that were stored
    std::uint64_t lost = 0;  // recalls that differed from what was acknowledged, and saves refused
  };

  Savers(const StoreConfig& config, Size size);
  ~Savers();

  // Blocks until every box has saved and rebooted since the call.
  void await_reboots() {
    reboot_all();
    await_rebooted();
  }
  void reboot_all();
  void await_rebooted();
  void set_pace(Duration save_every);
  Tally take_tally();  // since the last call

 private:
  class Box;

  template <typename Task>
  auto on_loop(Task task);

  Size size_;
  Random random_{1};
  io::Loop loop_;
  std::vector<std::unique_ptr<EtcdSessionStore>> nodes_;
  std::vector<std::unique_ptr<Box>> boxes_;
  Tally tally_;
  std::thread thread_;
};

// The median, the 99th percentile and the longest, in milliseconds.
std::string summarize(std::vector<Seconds> waits);

}  // namespace kvod::store
