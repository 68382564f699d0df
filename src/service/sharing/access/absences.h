#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "service/sharing/access/peer_table.h"

namespace kvod::sharing {

// The room that is kept for a screen whose session has ended with its viewing still open.
struct Absence {
  TitleId title{};
  Rate rate;  // of the title
  std::optional<ServiceGroupId> group;
  Rate in_hub;
  Rate in_group;
  Rate on_servers;
  Time until;
};

// A node's absences. A screen has at most one, which ends when its next session is given room. So
// it outlasts a refusal.
class Absences {
 public:
  explicit Absences(PeerTable& table) : table_(table) {}

  void begin(ScreenId screen, const Absence& absence);
  // These return whether there was one to end.
  bool end(ScreenId screen);
  bool end_those_due(Time now);

  // An empty one if the screen has none.
  Absence of(ScreenId screen) const;
  std::size_t screens() const { return by_screen_.size(); }
  Rate in_hub() const { return in_hub_.value(); }
  Rate in_group(ServiceGroupId group) const;
  const absl::btree_map<TitleId, capacity::Total>& on_servers() const { return on_servers_; }

 private:
  void count(const Absence& absence, int sign);

  PeerTable& table_;
  absl::flat_hash_map<ScreenId, Absence> by_screen_;
  absl::btree_set<std::pair<Time, ScreenId>> by_end_;
  capacity::Total in_hub_;
  absl::flat_hash_map<ServiceGroupId, capacity::Total> in_groups_;
  absl::btree_map<TitleId, capacity::Total> on_servers_;
};

}  // namespace kvod::sharing
