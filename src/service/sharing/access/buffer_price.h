#pragma once

#include "service/sharing/access/model.h"

namespace kvod::sharing {

// What one server stream is worth in buffered seconds. The node steers this one number by how full
// its buffer is, and every choice between memory and streams follows from it.
class BufferPrice {
 public:
  explicit BufferPrice(int access_nodes) : access_nodes_(access_nodes) {}

  void steer(Seconds now, Seconds held, Seconds limit, std::size_t viewers);
  void note(const Load& load) { server_streams_ = load.capacity; }
  Seconds deadline() const { return steered_at_ + kSteerEvery; }

  Seconds stream_worth() const { return worth_; }
  // The most memory that one merge on this film may take.
  Seconds reach(const Film& film) const;
  // Whether the film has so many viewers that each node does best to pass it from one to the next.
  bool keeps_whole(const Film& film) const;
  // How many merges one viewer may have under way.
  std::size_t most_claims() const;
  // Moving film early to a box takes a second stream for a while, so it must free this much.
  Seconds least_gain(const Film& film) const;
  // What is kept behind a crowded stream, so that a storm of rewinds needs no server.
  Seconds history(const Cursor& cursor) const;

 private:
  static constexpr Seconds kSteerEvery = 1.0;

  int access_nodes_;
  double server_streams_ = kForever;  // what one server can carry
  Seconds steered_at_ = -kForever;
  Seconds limit_ = 0;
  double per_share_ = 8;  // the slow part: worth over each viewer's share of the buffer
  Seconds worth_ = 0;
};

}  // namespace kvod::sharing
