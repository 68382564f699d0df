#pragma once

#include <cstdint>
#include <map>

#include "base/core/service_group.h"
#include "service/access/quality.h"

namespace kvod::access {

// What a node knows of the boxes that talk to it.
struct BoxFigures {
  Harm harm;  // since the node started
  StartTimes starts;
  std::size_t guests = 0;             // whose home is another node
  std::size_t without_multicast = 0;  // that do not hear its beacon
  std::size_t long_without_multicast = 0;
  std::size_t without_picture = 0;  // that should have one
  // By their version of the wire: those with sessions, and those that were rejected of late.
  std::map<int, std::size_t> by_version;
  std::map<const ServiceGroup*, Quality> by_service_group;  // null for boxes in none
};

}  // namespace kvod::access
