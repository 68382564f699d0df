#include <algorithm>

#include "lab/simulate/drawing.h"
#include "lab/simulate/swarm.h"

namespace kvod::lab::simulate {
namespace {

class OverloadDrawing : public Drawing {
 public:
  explicit OverloadDrawing(std::uint64_t seed) : Drawing(seed, 'o') {
    put("duration_s", kHealedBy + 25);
    cluster();
    section("[catalog]");
    put("titles", one_of({20, 300, 3000}));
    put("bitrate_kbps", 60);
    audience();
    for (int at = between(kSeated + 2, kSeated + 8); at < kHealedBy - kLongestFault;) {
      chance(0.5) ? stop_all(at) : slow_down(at);
      at += between(2, 15);
    }
  }

 private:
  static constexpr int kSeated = 20;
  static constexpr int kHealedBy = 45;
  static constexpr int kLongestFault = 8;

  void cluster() {
    servers_ = between(3, 6);
    access_nodes_ = between(1, 4);
    viewers_each_ = between(110, 200);
    const int viewers = viewers_each_ * access_nodes_;
    section("[cluster]");
    put("servers", servers_);
    put("access_nodes", access_nodes_);
    put("server_streams", 4 * viewers / servers_);
    put("access_streams", 3 * viewers_each_);
    put("synch_buffer_s", viewers_each_ * one_of({10, 40}));
    // Each access node is as busy as a real one would be with so many viewers.
    put("cpu_speed", viewers_each_ / one_of({1000.0, 2000.0, 3000.0, 4400.0}));
  }

  void audience() {
    section("[[audience]]");
    put("viewers", viewers_each_ * access_nodes_);
    put("arrive_s", fmt::format("[0, {}]", kSeated));
    put("start", "{ at_s = [0, 3000] }");
    put("controls_per_hour", one_of({0, 6, 30}));
    controls();
  }

  void stop_all(int at) {
    const double lasts = one_of({0.3, 0.7, 1.0, 1.7, 2.5, 5.0});
    for (int node = 0; node < servers_ + access_nodes_; ++node) {
      strike(at, lasts, "pause", target(node));
    }
  }

  // One node, or all of them.
  void slow_down(int at) {
    const int lasts = between(1, kLongestFault);
    const double share = one_of({0.05, 0.2, 0.5});
    const int nodes = servers_ + access_nodes_;
    const int only = chance(0.5) ? between(0, nodes - 1) : -1;
    for (int node = 0; node < nodes; ++node) {
      if (only >= 0 && node != only) continue;
      strike(at, lasts, "slow-cpu", target(node));
      put("speed", share);
    }
  }

  std::string target(int node) const {
    return node < servers_ ? fmt::format("server:{}", node)
                           : fmt::format("access:{}", node - servers_);
  }

  int servers_ = 0;
  int access_nodes_ = 0;
  int viewers_each_ = 0;
};

}  // namespace

std::string draw_overload(std::uint64_t seed) { return OverloadDrawing(seed).text(); }

}  // namespace kvod::lab::simulate
