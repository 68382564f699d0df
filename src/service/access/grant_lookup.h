#pragma once

#include <functional>
#include <map>
#include <optional>

#include "service/store/session_store.h"

namespace kvod::access {

// Reads a screen's grant from the store, for an opening that must not wait for a store that is
// down.
class GrantLookup {
 public:
  // Called once, later. It gets nothing if the store has no grant, or has not answered in time.
  using Done = std::function<void(Time, const std::optional<store::StoredGrant>&)>;

  explicit GrantLookup(store::SessionStore& store) : store_(store) {}

  void ask(Time now, ScreenId screen, TitleId film, Done done);
  void advance(Time now);  // needs no deadline: a node wakes for each beacon

 private:
  struct Question {
    Time asked;
    Done done;
  };

  store::SessionStore& store_;
  std::map<std::uint64_t, Question> open_;  // by number, so the oldest is first
  std::uint64_t numbered_ = 0;
};

}  // namespace kvod::access
