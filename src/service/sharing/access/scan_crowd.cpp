#include "service/sharing/access/scan_crowd.h"

#include <cmath>

namespace kvod::sharing {
namespace {

constexpr Seconds kNear = 20;
constexpr std::size_t kFewestReservations = 3;
constexpr std::size_t kScannersEach = 40;

struct Neighbors {
  Viewer* lender = nullptr;
  Viewer* borrower = nullptr;
  bool enough = false;  // reservations, for them and one more
};

Neighbors neighbors_of(const Viewer& viewer, Seconds position) {
  Neighbors neighbors;
  std::size_t scanners = 1;
  std::size_t reservations = 0;
  for (Viewer* other : viewer.film->scanners) {
    if (other == &viewer || std::abs(other->stopped_at - position) > kNear) continue;
    ++scanners;
    reservations += std::size_t{other->scan.has_value()};
    if (other->scan) {
      neighbors.lender = other;
    } else if (!other->wish) {
      neighbors.borrower = other;
    }
  }
  neighbors.enough = reservations >= kFewestReservations + scanners / kScannersEach;
  return neighbors;
}

}  // namespace

const Viewer* scan_lender(const Viewer& viewer, Seconds position) {
  const Neighbors neighbors = neighbors_of(viewer, position);
  return neighbors.enough ? neighbors.lender : nullptr;
}

Viewer* scan_heir(const Viewer& viewer) {
  const Neighbors neighbors = neighbors_of(viewer, viewer.stopped_at);
  return neighbors.enough ? nullptr : neighbors.borrower;
}

}  // namespace kvod::sharing
