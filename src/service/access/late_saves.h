#pragma once

#include <map>
#include <set>

#include "service/store/session_store.h"

namespace kvod::access {

// A box that has closed repeats its saves for only a few seconds, and may then be switched off. So
// the node keeps each session's last save, and each change of a bookmark, until the store has it.
// A save is dated by the viewer's act, so one that is written late undoes nothing.
class LateSaves {
 public:
  explicit LateSaves(store::SessionStore& store) : store_(store) {}

  // For each save as it goes to the store, and as that answers.
  void sent(Time now, const store::Save& save);
  void answered(const store::Save& save);
  // The store has answered a recall. True, once, if that answer may lack a save that is kept here,
  // which is then written at once.
  bool outdates_recall(Time now, store::Viewing viewing);
  void advance(Time now);

 private:
  // The viewing, the session and the sequence.
  using Key = std::tuple<store::Viewing, std::uint64_t, std::uint64_t>;
  struct Kept {
    store::Save save;
    Time overdue_at;
    Time due;
    bool has_outdated_recall = false;
  };

  static Key key_of(const store::Save& save) { return {save.viewing, save.session, save.sequence}; }
  void write(Time now, Kept& kept);

  store::SessionStore& store_;
  std::map<Key, Kept> kept_;
  std::set<std::pair<Time, Key>> turns_;  // of each, by when it is due
  Time next_round_{};
};

}  // namespace kvod::access
