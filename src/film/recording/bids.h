#pragma once

#include <algorithm>
#include <map>

#include "base/core/time.h"
#include "film/recording/recording.pb.h"

namespace kvod::recording {

// What the voters make of a recorder's bid. It is unheard unless most of them answer.
enum class BidOutcome : std::uint8_t { kUnheard, kOutbid, kBest };

// Where the recorders of one programme learn how much the others have heard. It only decides who
// goes first, so none of it is stored. It does no I/O.
class Bids {
 public:
  void answer(const Request& look, Time now, Reply& reply) {
    reply.set_yield(is_outbid(look.bid(), look.block(), now));
  }

  // Returns whether another recorder that is still at work has more of that block, or may
  // have: one that is at an earlier block has yet to say, unless it has said that it has none.
  bool is_outbid(const Bid& bid, int block, Time now) {
    latest_[bid.recorder()] = {bid, block, now};
    std::erase_if(latest_, [&](const auto& each) { return now - each.second.at > kLasts; });
    return !bid.whole() && std::ranges::any_of(latest_, [&](const auto& each) {
      const Placed& rival = each.second;
      if (rival.block != block) return rival.block < block && rival.bid.blank_until() <= block;
      // A latecomer's pictures may belong to a later block.
      if (bid.joined_late() != rival.bid.joined_late() && bid.pictures() > 0 &&
          rival.bid.pictures() > 0) {
        return bid.joined_late();
      }
      return rival.bid.whole() || rival.bid.pictures() > bid.pictures();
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
