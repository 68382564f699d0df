#include "service/sharing/bands.h"

#include <bit>
#include <cmath>

namespace kvod::sharing {

std::uint64_t Bands::mask_of(Seconds least, Seconds most) const {
  const double first = std::floor((least - origin) / width);
  const double more = std::floor((most - origin) / width) - first;
  if (!(more >= 0)) return 0;  // also when parked
  if (more >= kCount - 1) return kAll;
  const std::uint64_t run = (std::uint64_t{2} << static_cast<int>(more)) - 1;
  return std::rotl(run, static_cast<int>(first - kCount * std::floor(first / kCount)));
}

}  // namespace kvod::sharing
