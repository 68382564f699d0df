#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>

#include "service/flash/popularity.h"
#include "service/flash/write_allowance.h"
#include "service/sharing/access_policy.h"

namespace kvod::flash {

using Sizes = absl::flat_hash_map<TrackId, ByteCount>;

// As much of the top of the ranking as fits a drive, given the sizes that have been measured.
Ranking best_contents(const Ranking& ranking, ByteCount capacity, const Directory& directory,
                      const Sizes& measured = {});

// What one access node has on its flash, and what it is taking in. It makes room, has policy order
// the film, and tells policy what needs no server. Its owner moves the bytes.
class Stock {
 public:
  // Nodes should follow the ranking at the same instants, so that their fills share streams.
  static constexpr Seconds kFollowEvery = 10;

  struct Fill {
    // A much watched title passes whole on its viewers' streams, and so costs the servers nothing.
    // Only what does not is ordered: journal/filling-in-passing.md.
    enum class Way : std::uint8_t { kInPassing, kOrdered };

    Title title;
    BlockSet missing;
    Time progressed;
    Way way = Way::kInPassing;
    double ordered = 0;     // the share of the track that was missing when it was ordered
    BlockIndex lately = 0;  // received since the ranking was last followed
  };
  // The track, or the part of it that was written, is to go from the drive.
  using Erase = std::function<void(TrackId)>;

  Stock(ByteCount capacity, const Directory& directory, sharing::AccessPolicy& policy, Erase erase);

  // The track is whole on the drive: it was found there, or its fill is complete.
  void add(Time now, TrackId id, ByteCount size);
  // Gives a track up, whole or not, and does not try it again for `rest`.
  void drop(Time now, TrackId id, Duration rest = {});
  // Another drive is in place, which owed that much to its allowance so long ago.
  void restart(Time now, ByteCount owed, Seconds ago);
  void set_capacity(ByteCount capacity) { capacity_ = capacity; }
  // Leaves tracks to the servers until the viewers of the rest are no more than this. The most
  // watched go first, as they share best.
  void serve_at_most(Time now, double most);
  // Starts the fills that the ranking calls for, and drops what has left the catalog.
  void follow(Time now, const Ranking& ranking);
  // These blocks of a track that is being filled need not be sent again.
  void received(Time now, TrackId id, const BlockSet& blocks);
  // Adds who is watching to the viewings, for the time since the last call.
  void count_viewers(Time now);
  Viewings take_viewings() { return std::exchange(viewings_, {}); }

  bool holds(TrackId id) const { return held_.contains(id); }
  bool serves(TrackId id) const { return served_.contains(id); }
  bool serves_all() const { return served_.size() == held_.size(); }
  std::size_t viewers() const;  // of the tracks that it serves, as last counted
  Rate load() const;            // what those viewers take
  const std::map<TrackId, ByteCount>& held() const { return held_; }
  const std::map<TrackId, Fill>& fills() const { return fills_; }
  ByteCount capacity() const { return capacity_; }
  ByteCount used() const;  // with the room that is kept for the fills
  const WriteAllowance& allowance() const { return allowance_; }

 private:
  // The held tracks that are not among the best, listed only once room is needed.
  struct Victims {
    const Ranking& ranking;
    const Ranking& best;
    std::optional<Ranking> left;  // the first to go last
  };

  void serve(Time now, TrackId id, bool served);
  void drop_withdrawn(Time now);
  void begin_fills(Time now, const Ranking& best, Victims& victims);
  bool make_room(Time now, ByteCount size, Victims& victims);

  ByteCount capacity_;
  const Directory& directory_;
  sharing::AccessPolicy& policy_;
  Erase erase_;
  WriteAllowance allowance_;
  std::map<TrackId, ByteCount> held_;
  absl::flat_hash_set<TrackId> served_;
  std::map<TrackId, Fill> fills_;
  Sizes measured_;
  std::map<TrackId, Time> resting_until_;
  struct Audience {
    std::size_t viewers = 0;
    Rate load;
  };
  absl::flat_hash_map<TrackId, Audience> watching_;
  Viewings viewings_;
  Time counted_at_ = kNever;
};

}  // namespace kvod::flash
