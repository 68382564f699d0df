#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "base/core/blocks.h"
#include "base/core/time.h"
#include "protocol/transport/counters.h"
#include "protocol/wire/block.h"

namespace kvod::access {

// All the film that an access node holds, by name, and never more than its budget. Rings are only
// ranges over it, so rings that overlap hold a block once.
//
// A block that some viewer still needs is pinned. The others are spare: they stay a little while
// for repair, and the longest unused makes room first.
class SynchBuffer {
 public:
  // The blocks of a track that are pinned now, in any order.
  using Pins = std::function<std::vector<BlockRange>(Time, TitleId, Track)>;

  SynchBuffer(Seconds budget, Pins pins, transport::Counters& counters);

  // A block counts from its first packet, until it is put or abandoned. False if there is no room.
  bool begin(Time now, const wire::BlockName& name, Seconds film);
  void abandon(const wire::BlockName& name);
  // `film` is what the block counts for. False if no room could be made.
  bool put(Time now, wire::BlockRef block, Seconds film);
  wire::BlockRef use(Time now, const wire::BlockName& name);  // null if absent
  bool holds(const wire::BlockName& name) const { return find(name) != nullptr; }
  // Of the blocks of that track from `from` up to `until`.
  bool holds_any(const wire::BlockName& from, BlockIndex until) const;

  // A box that cannot open a block asks for all of it, again and again. Opening every block here
  // would cost too much, so one is opened only when it is doubted twice, and dropped if damaged.
  void doubt(const wire::BlockName& name, const Key& key);

  // Frees the stale blocks of some titles; of all, within kTidyRounds calls.
  static constexpr std::size_t kTidyRounds = 30;
  void tidy(Time now);

  Seconds held() const { return to_seconds(held_); }
  Seconds peak() const { return to_seconds(peak_); }

 private:
  struct Entry {
    wire::BlockRef block;
    Duration film;
    Time used;
    std::uint32_t doubts = 0;
  };
  using Place = std::pair<wire::Track, BlockIndex>;
  using Blocks = absl::btree_map<Place, Entry>;
  struct Spare {
    Time used;
    wire::BlockName name;

    auto operator<=>(const Spare&) const = default;
  };

  const Entry* find(const wire::BlockName& name) const;
  Entry* find(const wire::BlockName& name);
  void list_spares(Time now, TitleId title, Track track, std::vector<Spare>& spares) const;
  std::vector<Spare> list_next(Time now, std::vector<TitleId>& round, std::size_t titles) const;
  void refresh_spares(Time now);
  bool take_room(Time now, const wire::BlockName& name, Duration film);
  bool evict_spare(Time now);
  bool evict_pinned_for(const wire::BlockName& name);
  void erase(const wire::BlockName& name);

  Duration budget_;
  Pins pins_;
  transport::Counters& counters_;
  absl::flat_hash_map<TitleId, Blocks> titles_;  // nothing may depend on its order
  absl::flat_hash_map<wire::BlockName, Duration> begun_;
  Duration held_{};
  Duration peak_{};

  std::vector<Spare> spares_;  // the first to go last
  Time listed_at_ = Time::min();
  Time may_list_after_ = Time::min();
  std::vector<TitleId> to_list_;
  std::vector<TitleId> to_tidy_;
};

}  // namespace kvod::access
