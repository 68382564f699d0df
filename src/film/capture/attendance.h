#pragma once

#include <map>
#include <set>

#include "film/capture/orders.h"
#include "film/capture/site.h"
#include "service/store/catalog/claim.h"

namespace kvod::capture {

// Which recorders are running. Each holds a claim in the store, which lapses soon after its death.
// For one thread.
class Attendance {
 public:
  // Keeps the reference.
  explicit Attendance(const Site& site) : site_(site) {}

  // Signs this recorder in, and returns those of `named` that have been away for longer than a
  // restart takes. Blocks, and throws Error.
  std::set<std::uint32_t> find_absent(Orders& stored, std::set<std::uint32_t> named);
  // After the store has been away, the others need time to sign in again.
  void start_afresh() { missed_since_.clear(); }

 private:
  const Site& site_;
  std::optional<store::Claim> own_;
  std::map<std::uint32_t, Date> missed_since_;
};

}  // namespace kvod::capture
