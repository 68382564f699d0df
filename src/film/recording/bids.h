#pragma once

#include <algorithm>
#include <map>

#include "base/core/time.h"
#include "film/recording/recording.pb.h"

namespace kvod::recording {

// Whether `rival` has more of the feed than `own`. Of two that have none, the one that has listened
// for longer will have its first picture sooner.
inline bool outbids(const Bid& rival, const Bid& own) {
  if (rival.heard() != own.heard()) return rival.heard() > own.heard();
  return own.heard() == 0 && rival.listening_since_ms() < own.listening_since_ms();
}

// Where the recorders of one programme learn how much the others have heard. It only decides who
// goes first, so none of it is stored. It does no I/O.
class Bids {
 public:
  // Returns whether another recorder that is still at work has a better bid for that block. One
  // that is a block behind has yet to learn that the last was chosen, so its bid stands in.
  bool is_outbid(const Bid& bid, int block, Time now) {
    latest_[bid.recorder()] = {bid, block, now};
    std::erase_if(latest_, [&](const auto& each) { return now - each.second.at > kLasts; });
    return std::ranges::any_of(latest_, [&](const auto& each) {
      const Placed& rival = each.second;
      const bool counts = rival.block == block || (rival.block + 1 == block && bid.heard() == 0);
      return counts && outbids(rival.bid, bid);
    });
  }

 private:
  // A recorder that is cutting a block is silent, on a busy machine for several times its length.
  static constexpr Duration kLasts = std::chrono::seconds(3);

  struct Placed {
    Bid bid;
    int block = 0;
    Time at;
  };

  std::map<std::uint32_t, Placed> latest_;
};

}  // namespace kvod::recording
