#pragma once

#include "base/core/service_group.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab {

// A scenario's service groups as a cluster file would have them, and an address in one for each
// box.
class ServiceGroupMap {
 public:
  static constexpr Subnet kAllAddresses{0x0A080000, 13};  // 10.8.0.0/13

  // Throws UsageError if a group's boxes have their homes in several hubs, or are too many.
  explicit ServiceGroupMap(const Scenario& scenario);

  const std::vector<ServiceGroup>& groups() const { return groups_; }
  // None if the seat is in no group. Seats count through the audiences in turn.
  std::optional<std::uint32_t> ip_of(std::uint32_t seat) const;

 private:
  struct Seats {
    std::uint32_t count = 0;
    std::optional<std::uint32_t> first_ip;
  };

  std::vector<ServiceGroup> groups_;
  std::vector<Seats> audiences_;
};

}  // namespace kvod::lab
