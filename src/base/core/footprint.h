#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "base/core/prefetch.h"

namespace kvod {

// Where an object's busy parts lie in memory. One of thousands on a thread has left the cache by
// its next turn. Fetching all of its parts at once takes little longer than fetching one, whereas
// its code would wait for each in turn. Nothing is read through it, so it may be out of date.
class Footprint {
 public:
  template <typename Object>
  void add(const Object& object) {
    add_all(std::span(&object, 1));
  }
  template <typename Range>
  void add_all(const Range& objects) {
    const std::span bytes = std::as_bytes(std::span(objects));
    parts_.push_back({bytes.data(), bytes.size()});
  }
  void clear() { parts_.erase(parts_.begin(), parts_.end()); }

  void prefetch() const {
    for (const auto [start, bytes] : parts_) kvod::prefetch(start, bytes);
  }

 private:
  struct Part {
    const void* start;
    std::size_t bytes;
  };

  absl::InlinedVector<Part, 11> parts_;
};

}  // namespace kvod
