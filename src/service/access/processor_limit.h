#pragma once

#include <cstddef>
#include <limits>
#include <optional>

#include "base/core/time.h"
#include "service/capacity/allowance.h"

namespace kvod::access {

// How much more work an access node's processors have shown that they can take, judged by the
// strain that its present work puts on them. That covers what it takes in as well as what it sends.
// The limit only holds back what would add to the work: it takes no stream from anybody.
class ProcessorLimit {
 public:
  static constexpr double kNone = std::numeric_limits<double>::infinity();

  struct Load {
    Rate reserved;
    Rate starting;
    std::size_t viewers = 0;
    std::size_t peers = 0;
    bool late = false;
    Rate away;  // what its own viewers will take when they are back
  };

  // Several times a second. `strain`: the share of the time since the last call for which its
  // busiest thread ran or waited for a processor.
  void note(Time now, double strain, const Load& load);

  // An earlier process was full with so many viewers.
  void recall(Time now, double viewers);
  std::optional<double> most_viewers() const;

  const capacity::Allowance& allowance() const { return allowance_; }
  // With more viewers it could not take over its share of a peer's.
  bool is_full(std::size_t viewers) const {
    return static_cast<double>(viewers) + away_ >= most_viewers_;
  }
  // It has next to nothing to spare.
  bool is_spent() const { return spent_; }

 private:
  void review_crowd(Time now, Seconds elapsed, const Load& load);

  Time noted_at_;
  Time recalled_until_;
  double away_ = 0;    // viewers, roughly
  double strain_ = 0;  // these three are brief means, and the next two longer ones
  Rate leased_;
  Rate work_;
  Rate reserved_;
  double peak_ = 0;
  capacity::Allowance allowance_;
  double most_viewers_ = kNone;
  bool spent_ = false;
};

}  // namespace kvod::access
