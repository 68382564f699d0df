#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "client/box/client_buffer.h"
#include "protocol/wire/packets.h"

namespace kvod::box {

// How one node's film is arriving: how much, how fast, and with what loss. A block's packets are
// sent in order, so a number that is skipped stands for a lost one.
class Reception {
 public:
  void count(Time now, const wire::Packets& packets);
  // The piece has failed its seal. No packet says that it is the damaged one, so all are lost.
  void spoil(Piece piece);
  // One block may be damaged in a sound node's memory, and its crowd should not flee for that.
  bool keeps_spoiling() const { return std::ranges::count(recent_, true, &Arrival::spoilt) >= 2; }
  // After a break in which the line may have changed.
  void forget_loss();
  bool has_brought(Piece piece) const {
    return std::ranges::count(recent_, piece, &Arrival::piece) > 0;
  }

  double blocks() const { return blocks_; }          // all that has come, in blocks' worths
  double best_share() const { return best_share_; }  // that has come of one block, at the first try
  Time last_at() const { return last_at_; }
  double loss() const { return lost_ / std::max(1.0, expected_); }  // over the last few blocks
  // Whether so many packets have come, with so few lost, that the loss is clearly under `limit`.
  bool loses_under(double limit) const { return lost_ + 1 <= limit * expected_; }

  // When a packet last came of a play block before this one, which may be waiting behind it.
  Time last_before(BlockIndex block) const;
  bool has_begun(BlockIndex block) const { return find(block) != nullptr; }
  // How long until a play block is whole, at the pace that it and the one before have shown.
  std::optional<Duration> forecast(Time now, BlockIndex block) const;

 private:
  struct Arrival {
    Piece piece{.index = -1};
    Time first_at = Time::min();
    Time last_at = Time::min();
    Duration longest_pause{};
    int packets = 0;  // that the block has
    int count = 0;
    int in_first_train = 0;
    int highest = 0;
    int in_order = 1;
    bool overtaken = false;  // other film has come since its last packet, soon after
    bool spoilt = false;
  };

  Arrival& arrival_of(Time now, const wire::PacketHeader& header);
  void count_lost_ends(Time now);
  bool may_need_repair(const Arrival* before) const;
  const Arrival* find(BlockIndex block) const;

  std::array<Arrival, 8> recent_;  // enough for three streams and their repairs
  std::size_t latest_ = 0;
  double blocks_ = 0;
  double best_share_ = 0;
  double expected_ = 0;
  double lost_ = 0;
  double holes_ = 0;  // runs of skipped numbers
  double in_holes_ = 0;
  Time last_at_ = Time::min();
};

}  // namespace kvod::box
