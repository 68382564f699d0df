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
  void steer(Time now, const MemoryCalendar& memory, std::size_t viewers, Rate spare_streams);
  Time deadline() const { return steered_at_ + kSteerEvery; }

  // The guests' streams may come at any moment, and merges cannot be undone so fast. Nothing is
  // kept from the streams that are `passing` already.
  void keep_room_for(Rate guests, Rate passing) {
    guests_ = std::clamp(most_through(limits_.synch_buffer) - passing, Rate{}, guests);
  }

  // The most that may be held. The rest is for blocks in passing, and for a failure's guests.
  ByteCount limit() const;
  Seconds stream_worth() const { return worth_; }
  // Until the price has been steered for a while it is only a guess.
  bool is_settled() const;
  // How much is worth holding so that a viewer of this film need not lead, by this node's own
  // guess.
  Seconds reach(const Film& film) const;
  // A box's memory is free, but streams that are further apart than this cost more in patches than
  // they save.
  Seconds most_useful_room(const Film& film) const;
  // Whether memory is dear enough to send film to boxes early, which wastes some of the plant.
  bool is_dear() const;

  // How much of this film may still be promised to new merges, until the next forecast.
  Seconds affordable(const Film& film) const { return affordable_ / film.rate; }
  void spend(ByteCount bytes) { affordable_ = std::max(ByteCount{}, affordable_ - bytes); }

 private:
  static constexpr Seconds kLongestHold = 7200;
  static constexpr Seconds kFirstWorth = 900;
  static constexpr Duration kSteerEvery = std::chrono::milliseconds(500);

  Seconds best_spacing(const Film& film, Seconds worth) const;

  const AccessLimits& limits_;
  Time steered_at_{};
  Seconds steered_for_ = 0;
  double swing_ = 0;
  double optimism_ = 0;  // as a part of the buffer
  Seconds worth_ = kFirstWorth;
  ByteCount affordable_;
  Rate guests_;
};

}  // namespace kvod::sharing
