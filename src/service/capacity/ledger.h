#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/core/time.h"
#include "base/core/units.h"

namespace kvod::capacity {

class Ledger;

// A rate for a time.
struct Booking {
  Rate rate;
  Time from = Time::min();
  Time until = kNever;
};

// A booking that stands until its time is over, or this is destroyed or assigned to.
class Lease {
 public:
  Lease() = default;
  Lease(Lease&& other) noexcept
      : ledger_(std::exchange(other.ledger_, nullptr)), entry_(std::exchange(other.entry_, {})) {}
  Lease& operator=(Lease other) noexcept {
    std::swap(ledger_, other.ledger_);
    std::swap(entry_, other.entry_);
    return *this;
  }
  ~Lease();

  Rate rate() const;
  // It has no end, or one that is too far ahead for the ledger to see.
  bool is_endless() const;
  // The booking then stands until its time is over.
  void let_run() && { ledger_ = nullptr; }

 private:
  friend class Ledger;
  struct Entry {
    std::int32_t units = 0;
    std::int64_t from = 0;  // slots
    std::int64_t until = 0;
  };

  Lease(Ledger* ledger, Entry entry) : ledger_(ledger), entry_(entry) {}

  Ledger* ledger_ = nullptr;
  Entry entry_;
};

// The calendar of one link's leases. Phases are constant, so what will be sent if nobody acts again
// is known, and a patch that ends can leave its room to a stream that has yet to begin. It must
// outlive its leases.
//
// It only adds up. Whoever books sees to it that the peak stays under their ceiling.
class Ledger {
 public:
  // Times are rounded down to a multiple of `slot`.
  explicit Ledger(Duration slot);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  void advance(Time now);
  [[nodiscard]] Lease book(const Booking& booking);

  // The most that is leased at any time from now on.
  Rate peak() const;

 private:
  friend class Lease;
  // Past these, a lease counts as if it began then and never ended.
  static constexpr std::int64_t kSlots = 1 << 14;

  // A run of slots: by how much the leased rate changes over it, and the most that it rises.
  struct Change {
    std::int32_t total = 0;
    std::int32_t highest = 0;

    Change then(Change next) const;
  };

  std::int64_t slot_of(Time time) const { return time.time_since_epoch() / slot_; }
  void enter(const Lease::Entry& entry, int sign);
  void add(std::int64_t slot, std::int32_t units);
  Change over(std::size_t from, std::size_t until) const;

  Duration slot_;
  std::int64_t now_ = 0;      // the present slot
  std::int64_t level_ = 0;    // what is leased in it
  std::vector<Change> tree_;  // a segment tree, whose leaves are a ring of the coming slots
};

}  // namespace kvod::capacity
