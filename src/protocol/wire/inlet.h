#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/core/address.h"
#include "base/core/time.h"

// A hook between a socket and its endpoint, by which a test can lose or delay what comes in.
namespace kvod::wire {

// Bit i stands for the i-th datagram of a batch.
using Mask = std::uint64_t;
inline constexpr std::size_t kMaxBatch = 64;
constexpr Mask all_of(std::size_t count) {
  return count == kMaxBatch ? ~Mask{0} : (Mask{1} << count) - 1;
}

// Some datagrams of a batch that arrive together.
struct Arrival {
  Time at;
  Mask datagrams = 0;
};
using Arrivals = absl::InlinedVector<Arrival, 3>;

class Inlet {
 public:
  // Datagrams of one size that came in together.
  struct Offer {
    Time at;
    Address from;
    std::optional<Address> group;
    std::size_t count = 0;  // up to kMaxBatch
    std::size_t bytes = 0;  // of each
    bool media = false;
  };

  virtual ~Inlet() = default;
  // When the endpoint is to have them. One that is in no arrival is lost.
  virtual Arrivals admit(const Offer& offer) = 0;
};

}  // namespace kvod::wire
