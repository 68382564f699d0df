#include <algorithm>
#include <cmath>
#include <limits>

#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

constexpr double kInfinite = std::numeric_limits<double>::infinity();

// Memory in seconds, with each stream counted at its worth.
struct Cost {
  double total = 0;
  double streams = 0;

  bool operator<(const Cost& other) const { return total < other.total; }
};

// Cuts one title's viewers, foremost first, into the groups of least cost, by dynamic programming.
// The title's rate scales its streams and its memory alike.
class Cutter {
 public:
  Cutter(int nodes, Seconds box_memory, Seconds worth)
      : box_bytes_(box_memory), worth_(worth), seen_for_(nodes) {}

  Cost cheapest(std::span<const Play> viewers) {
    const double rate = viewers.front().streams;
    viewers_ = viewers;
    box_memory_ = box_bytes_ / rate;
    best_.assign(1, {});
    heads_.clear();
    nodes_.clear();
    for (std::size_t last = 0; last < viewers.size(); ++last) {
      if (std::ranges::find(nodes_, viewers[last].node) == nodes_.end()) {
        nodes_.push_back(viewers[last].node);
        heads_.clear();
      }
      while (heads_.size() <= last) add_head();
      best_.push_back(best_ending_at(last));
    }
    return {best_.back().total * rate, best_.back().streams * rate};
  }

 private:
  void add_head() {
    const std::size_t head = heads_.size();
    const Cost cost{best_[head].total + static_cast<double>(nodes_.size()) * viewers_[head].phase,
                    best_[head].streams};
    heads_.push_back(head == 0 ? cost : std::min(cost, heads_.back()));
  }

  // Tries each viewer in turn, going forward, as the head of the last group.
  Cost best_ending_at(std::size_t last) {
    ++search_;
    tails_.clear();
    std::size_t holding = 0;  // nodes whose last rider is further back than a box can make up
    Seconds tail_sum = 0;
    Cost best{kInfinite};
    for (std::size_t head = last + 1; head-- > 0;) {
      const Play& viewer = viewers_[head];
      if (std::exchange(seen_for_[viewer.node], search_) != search_) {
        tails_.push_back(viewer.phase + box_memory_);
      }
      while (holding < tails_.size() && tails_[holding] <= viewer.phase) {
        tail_sum += tails_[holding++];
      }
      if (holding == nodes_.size()) {  // every head from here on costs the same but for its phase
        return std::min(best, {heads_[head].total - tail_sum + worth_, heads_[head].streams + 1});
      }
      const double unpaid =
          best_[head].total + static_cast<double>(holding) * viewer.phase - tail_sum;
      if (unpaid >= best.total) break;  // a longer group holds at least what its two parts would
      best = std::min(best, {unpaid + worth_, best_[head].streams + 1});
    }
    return best;
  }

  Seconds box_bytes_;       // in seconds of one stream
  Seconds box_memory_ = 0;  // in seconds of the title
  Seconds worth_;
  std::span<const Play> viewers_;
  std::vector<Cost> best_;            // for the first n viewers
  std::vector<Cost> heads_;           // the least, up to n, of best_ plus every node holding from n
  std::vector<std::uint32_t> nodes_;  // of the viewers so far
  std::vector<Seconds> tails_;
  std::vector<std::uint64_t> seen_for_;  // by node: the last search that met it
  std::uint64_t search_ = 0;
};

Cost cheapest_grouping(std::span<const Play> playing, Cutter cutter) {
  Cost sum;
  while (!playing.empty()) {
    const std::size_t viewers =
        std::ranges::upper_bound(playing, playing.front().title, {}, &Play::title) -
        playing.begin();
    const Cost cost = cutter.cheapest(playing.first(viewers));
    sum = {sum.total + cost.total, sum.streams + cost.streams};
    playing = playing.subspan(viewers);
  }
  return sum;
}

}  // namespace

// Any worth gives a lower bound on the streams (Lagrangian relaxation), and the bound is tight
// where the memory that it spends is the memory that there is.
double IdealGrouping::streams(std::span<const Play> playing) {
  if (playing.empty()) return 0;
  constexpr int kMostRounds = 24;
  constexpr Seconds kLeastWorth = 1e-3;
  constexpr Seconds kMostWorth = 1e12;
  const Seconds memory = cluster_.synch_buffer * cluster_.access_nodes;
  Seconds too_low = kLeastWorth;
  Seconds too_high = kMostWorth;
  double bound = 0;
  for (int round = 0; round < kMostRounds; ++round) {
    const Cost cost =
        cheapest_grouping(playing, Cutter(cluster_.access_nodes, box_memory_, worth_));
    const Seconds spent = cost.total - cost.streams * worth_;
    const double unspent_streams = (memory - spent) / worth_;
    bound = std::max(bound, cost.streams - unspent_streams);
    const bool nothing_to_buy = spent < memory && unspent_streams < 0.001 * cost.streams;
    if (nothing_to_buy || std::abs(spent - memory) < 0.02 * memory) break;
    (spent < memory ? too_low : too_high) = worth_;
    const Seconds guess =
        worth_ * std::clamp(std::pow(memory / std::max(spent, 1e-9), 1.5), 0.01, 100.0);
    worth_ = guess > too_low && guess < too_high ? guess : std::sqrt(too_low * too_high);
  }
  return bound;
}

}  // namespace kvod::lab
