#pragma once

#include <deque>
#include <optional>

#include "base/core/address.h"

namespace kvod::transport {

// A node's multicast addresses. The one that has been free longest is used first, so that its last
// members have left.
class GroupPool {
 public:
  explicit GroupPool(GroupRange range) : range_(range) {}

  std::optional<Address> take() {
    if (used_ < range_.count) return range_[used_++];
    if (free_.empty()) return std::nullopt;
    const Address address = free_.front();
    free_.pop_front();
    return address;
  }
  void give_back(Address address) { free_.push_back(address); }

 private:
  GroupRange range_;
  std::uint32_t used_ = 0;
  std::deque<Address> free_;
};

}  // namespace kvod::transport
