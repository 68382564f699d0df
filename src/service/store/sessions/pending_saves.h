#pragma once

#include <map>
#include <memory>

#include "service/store/session_store.h"

namespace kvod::store {

// The saves that have been handed to the store and await their answers. A box repeats a save while
// it waits, and the repeat shares the first one's answer, so a slow store gets no more work for
// being slow.
class PendingSaves {
 public:
  using Done = std::function<void(Time, SaveOutcome)>;

  // Returns what answers the save and all its repeats, or nothing if this is such a repeat. The
  // save is pending until that has been called, or has been destroyed on any thread.
  std::optional<Done> add(const Save& save, Done done);

 private:
  struct Pending {
    Save save;
    std::vector<Done> waiting;  // empty once it has been answered
  };

  std::map<Viewing, std::weak_ptr<Pending>> latest_;
  std::size_t sweep_at_ = 0;
};

}  // namespace kvod::store
