#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/core/time.h"
#include "protocol/wire/packet.h"

namespace kvod::transport {

// Who is waiting for which block. A block that nobody has waited for lately is forgotten.
template <typename Id>
class Waiters {
 public:
  using Ids = absl::InlinedVector<Id, 4>;

  void add(Time now, const wire::BlockName& name, Id id) {
    if (now >= tidied_at_ + kMemory) {
      absl::erase_if(blocks_, [&](const auto& block) { return block.second.since < tidied_at_; });
      tidied_at_ = now;
    }
    auto& [ids, since] = blocks_[name];
    since = now;
    if (std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
  }

  Ids take(const wire::BlockName& name) {
    const auto block = blocks_.extract(name);
    return block.empty() ? Ids(0) : block.mapped().ids;
  }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(2);

  struct Entry {
    Ids ids;
    Time since;
  };

  absl::flat_hash_map<wire::BlockName, Entry> blocks_;
  Time tidied_at_{};
};

}  // namespace kvod::transport
