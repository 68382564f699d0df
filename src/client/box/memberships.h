#pragma once

#include <map>

#include "protocol/wire/network.h"

namespace kvod::box {

// A set of multicast groups that is joined for as long as it lives.
class Memberships {
 public:
  using Sources = std::map<Address, Address>;  // each group, and the node that sends to it

  explicit Memberships(wire::Network& network) : network_(network) {}
  Memberships(const Memberships&) = delete;
  Memberships& operator=(const Memberships&) = delete;
  ~Memberships() { change_to({}); }

  void change_to(Sources groups) {
    std::erase_if(groups, [](const auto& entry) { return !entry.first.is_multicast(); });
    for (const auto& [group, source] : groups) {
      const auto old = groups_.find(group);
      if (old == groups_.end() || old->second != source) network_.join(group, source);
    }
    for (const auto& [group, source] : groups_) {
      if (!groups.contains(group)) network_.leave(group);
    }
    groups_ = std::move(groups);
  }

 private:
  wire::Network& network_;
  Sources groups_;
};

}  // namespace kvod::box
