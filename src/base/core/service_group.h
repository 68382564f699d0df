#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/core/units.h"

namespace kvod {

enum class ServiceGroupId : std::uint32_t {};  // zero means none

struct Subnet {
  std::uint32_t first = 0;
  int prefix = 0;  // the leading bits that its addresses share

  std::uint32_t mask() const { return prefix == 0 ? 0 : ~std::uint32_t{0} << (32 - prefix); }
  bool contains(std::uint32_t ip) const { return (ip & mask()) == first; }
  bool overlaps(Subnet other) const { return contains(other.first) || other.contains(first); }
  std::string to_string() const;  // "10.8.0.0/20"

  bool operator==(const Subnet&) const = default;
};

// Homes behind one shared link of the plant, such as a DOCSIS service group or a PON's port.
struct ServiceGroup {
  std::string name;
  std::string hub;
  std::vector<Subnet> subnets;  // of its boxes, as access nodes see them
  Rate streams;                 // the most that all the hub's nodes together may send into it

  // It follows from the name, so nodes agree on it while their cluster files differ.
  ServiceGroupId id() const;
  bool operator==(const ServiceGroup&) const = default;
};

// Null if the box is in none of them.
const ServiceGroup* find_service_group(std::span<const ServiceGroup> groups, std::uint32_t box_ip);

}  // namespace kvod
