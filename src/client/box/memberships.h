#pragma once

#include <algorithm>
#include <vector>

#include "protocol/wire/network.h"

namespace kvod::box {

// A set of multicast groups that is joined for as long as it lives.
class Memberships {
 public:
  explicit Memberships(wire::Network& network) : network_(network) {}
  Memberships(const Memberships&) = delete;
  Memberships& operator=(const Memberships&) = delete;
  ~Memberships() { change_to({}); }

  void change_to(std::vector<Address> groups) {
    std::erase_if(groups, [](Address group) { return !group.is_multicast(); });
    std::ranges::sort(groups);
    groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
    for (const Address group : groups) {
      if (!std::ranges::binary_search(groups_, group)) network_.join(group);
    }
    for (const Address group : groups_) {
      if (!std::ranges::binary_search(groups, group)) network_.leave(group);
    }
    groups_ = std::move(groups);
  }

 private:
  wire::Network& network_;
  std::vector<Address> groups_;
};

}  // namespace kvod::box
