#include "base/core/service_group.h"

#include <algorithm>

#include "base/core/address.h"
#include "base/core/random.h"

namespace kvod {

std::string Subnet::to_string() const {
  return Address{first}.host() + "/" + std::to_string(prefix);
}

ServiceGroupId ServiceGroup::id() const {
  std::uint64_t hash = 0;
  for (const unsigned char letter : name) hash = mix(hash + letter);
  return ServiceGroupId{std::max<std::uint32_t>(1, hash >> 32)};
}

const ServiceGroup* find_service_group(std::span<const ServiceGroup> groups, std::uint32_t box_ip) {
  const auto has_box = [box_ip](Subnet subnet) { return subnet.contains(box_ip); };
  for (const ServiceGroup& group : groups) {
    if (std::ranges::any_of(group.subnets, has_box)) return &group;
  }
  return nullptr;
}

}  // namespace kvod
