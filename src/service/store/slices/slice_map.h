#pragma once

#include <map>
#include <mutex>

#include "service/store/slices/deed.h"

namespace kvod::store {

// The deeds that a process has last heard, by which it sends each request to a group. It may be out
// of date, which costs a refusal and no more. Any thread may use it.
class SliceMap {
 public:
  // A store's only group is taken to own everything until it says otherwise.
  explicit SliceMap(std::size_t groups);

  void hear(const Deed& deed);

  // One that owns nothing, if that group has not been heard.
  Deed deed_of(std::uint32_t group) const;
  // None while the slice is between two groups, or its owner has not been heard.
  std::optional<std::uint32_t> group_of(int slice) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint32_t, Deed> deeds_;
};

}  // namespace kvod::store
