#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/core/time.h"

namespace kvod::transport {

// What stands on a TimerWheel. It leaves when it is destroyed.
using Timer =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

inline constexpr Duration kTick = std::chrono::milliseconds(1);

// Timers that cost the same however many there are. Times are rounded up to a tick, so that its
// owner wakes at most once in each. A timer that is set beyond the wheel's four seconds fires
// early, so whoever is woken must look at the clock.
template <typename Item>
class TimerWheel {
 public:
  void set(Item& item, Time at) {
    item.Timer::unlink();
    if (at == kNever) return;
    const std::int64_t tick = (at.time_since_epoch() + kTick - Duration(1)) / kTick;
    insert(item, std::clamp(tick, hand_, hand_ + kSlots - 1));
  }
  void fire_soon(Item& item) {
    item.Timer::unlink();
    insert(item, hand_);
  }

  Time next() const {
    while (first_ <= last_ && slots_[first_ % kSlots].empty()) ++first_;
    if (first_ > last_) first_ = kNone;
    return first_ == kNone ? kNever : Time(first_ * kTick);
  }

  // Visits the timers that have run out, and leaves them set.
  template <typename Visit>
  void for_each_due(Time now, Visit visit) const {
    const std::int64_t last = std::min(last_, now.time_since_epoch() / kTick);
    for (std::int64_t tick = first_; tick <= last; ++tick) {
      for (const Timer& timer : slots_[tick % kSlots]) visit(static_cast<const Item&>(timer));
    }
  }

  // Removes a timer that has run out, if any has.
  Item* take(Time now) {
    if (next() > now) {
      hand_ = std::max(hand_, now.time_since_epoch() / kTick);
      return nullptr;
    }
    hand_ = first_;
    Timer& timer = slots_[hand_ % kSlots].front();
    timer.unlink();
    return static_cast<Item*>(&timer);
  }

 private:
  using Slot = boost::intrusive::list<Timer, boost::intrusive::constant_time_size<false>>;
  static constexpr std::int64_t kSlots = 4096;
  static constexpr std::int64_t kNone = std::numeric_limits<std::int64_t>::max();

  void insert(Timer& timer, std::int64_t tick) {
    slots_[tick % kSlots].push_back(timer);
    first_ = std::min(first_, tick);
    last_ = std::max(last_, tick);
  }

  std::vector<Slot> slots_{kSlots};
  std::int64_t hand_ = 0;               // the latest tick that has come
  mutable std::int64_t first_ = kNone;  // no timer is set for an earlier one
  std::int64_t last_ = 0;               // nor for a later one
};

}  // namespace kvod::transport
