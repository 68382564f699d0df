#pragma once

#include "service/sharing/access/film.h"

namespace kvod::sharing {

// What one server stream is worth in buffered seconds. The node steers this one number by how full
// its buffer is and is going to be, and every choice between memory and streams follows from it.
class BufferPrice {
 public:
  explicit BufferPrice(const AccessLimits& limits) : limits_(limits) {}

  // `spare_streams` is this node's part of what the servers have free. Film that the node finds it
  // cannot hold after all must come on those, so they say how far the buffer may be overbooked.
  void steer(Time now, const MemoryCalendar& memory, std::size_t viewers, double spare_streams);
  Time deadline() const { return steered_at_ + kSteerEvery; }

  // The most that may be held. The rest is for blocks in passing.
  Seconds limit() const;
  // It has no bound, since idle memory is worth nothing.
  Seconds stream_worth() const { return worth_; }
  // The most that is ever held for one viewer.
  Seconds longest_hold() const;
  // How much is worth holding so that a viewer of this film need not lead, by this node's own
  // guess.
  Seconds reach(const Film& film) const;
  // Whether memory is dear enough to send film to boxes early, which wastes some of the plant.
  bool is_dear() const;

  // What may still be promised to new merges, until the next forecast.
  Seconds affordable() const { return affordable_; }
  void spend(Seconds film) { affordable_ = std::max(0.0, affordable_ - film); }

 private:
  static constexpr Duration kSteerEvery = std::chrono::milliseconds(500);

  const AccessLimits& limits_;
  Time steered_at_{};
  double per_share_ = 12;  // the slow part: worth over each viewer's share of the buffer
  Seconds worth_ = 0;
  Seconds affordable_ = 0;
};

}  // namespace kvod::sharing
