#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace kvod::store {

// Says when a member's database is to be written anew, which is the only way that its file shrinks.
// The member is out of use meanwhile, so it is done seldom: once a rebalance, an expiry or a flood
// has left most of the file empty, and never for room that the next minutes' saves would fill
// again.
class SpareRoom {
 public:
  static constexpr std::uint64_t kLeastBytes = 256 << 20;
  static constexpr Duration kSpareFor = std::chrono::minutes(5);  // over two compactions

  struct Sizes {
    std::uint64_t file = 0;
    std::uint64_t in_use = 0;
    std::uint64_t free_on_disk = 0;
  };

  // Call every few seconds.
  bool is_to_be_given_back(Time now, Sizes sizes) {
    const bool is_spare = sizes.file >= 2 * sizes.in_use + kLeastBytes;
    if (!is_spare || since_ == kNever) since_ = is_spare ? now : kNever;
    const bool copy_fits = sizes.free_on_disk >= 2 * sizes.in_use + kLeastBytes;
    return is_spare && copy_fits && now - since_ >= kSpareFor;
  }
  void wait_afresh() { since_ = kNever; }

 private:
  Time since_ = kNever;
};

}  // namespace kvod::store
