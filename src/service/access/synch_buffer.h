#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/core/blocks.h"
#include "base/core/time.h"
#include "base/core/units.h"
#include "protocol/transport/counters.h"
#include "protocol/wire/block.h"
#include "service/access/block_table.h"
#include "service/sharing/reading.h"

namespace kvod {
struct Title;
}

namespace kvod::access {

// All the film that an access node holds, by name, and never more than its budget. Rings are only
// ranges over it, so rings that overlap hold a block once.
//
// A block that some viewer still needs is pinned. The others are spare: they stay a little while
// for repair, and the longest unused makes room first. Policy overbooks the buffer, so in a rush
// pinned blocks must go too, and then those go first that will be read last.
class SynchBuffer {
 public:
  // Whoever knows what the viewers need.
  class Readers {
   public:
    virtual ~Readers() = default;
    // The blocks of a track that are pinned now, in any order.
    virtual std::vector<BlockRange> pins(Time now, TitleId title, Track track) const = 0;
    // When each of a title's play blocks will next be sent, if nobody acts again.
    virtual std::vector<sharing::Reading> readings(Time now, TitleId title) const = 0;
    // A pinned block has had to go, so nobody may count on it. May not re-enter the buffer.
    virtual void evicted(Time now, const wire::BlockName& name) = 0;
  };

  SynchBuffer(ByteCount budget, Readers& readers, transport::Counters& counters);

  // A block counts from its first packet, until it is put or abandoned. False if there is no room.
  bool begin(Time now, const wire::BlockName& name, ByteCount film);
  void abandon(const wire::BlockName& name);
  // `film` is what the block counts for. False if no room could be made.
  bool put(Time now, wire::BlockRef block, ByteCount film);
  wire::BlockRef use(Time now, const wire::BlockName& name);  // null if absent
  void prefetch(const wire::BlockName& name) const;
  bool holds(const wire::BlockName& name) const { return blocks_.find(name) != nullptr; }
  // Of the blocks of that track from `from` up to `until`.
  bool holds_any(const wire::BlockName& from, BlockIndex until) const {
    return blocks_.holds_any(from, until);
  }

  // A box that cannot open a block asks for all of it, again and again. Opening every block here
  // would cost too much, so one is opened only when it is doubted twice, and dropped if damaged.
  // True if it was.
  bool doubt(const wire::BlockName& name, const Title& title);

  // Frees the stale blocks of some titles; of all, within kTidyRounds calls.
  static constexpr std::size_t kTidyRounds = 30;
  void tidy(Time now);

  ByteCount held() const { return from_stream_seconds(to_seconds(held_)); }
  ByteCount peak() const { return from_stream_seconds(to_seconds(peak_)); }

 private:
  // Sizes are counted in whole nanoseconds of one stream, so that a block frees what it took.
  using Entry = BlockTable::Entry;
  struct Spare {
    Time used;
    wire::BlockName name;

    auto operator<=>(const Spare&) const = default;
  };

  void list_spares(Time now, TitleId title, Track track, std::vector<Spare>& spares) const;
  std::vector<Spare> list_next(Time now, std::vector<TitleId>& round, std::size_t titles) const;
  void refresh_spares(Time now);
  bool take_room(Time now, Duration film);
  bool evict_spare(Time now);
  std::vector<Spare> list_least_pressing(Time now) const;
  bool evict_pinned(Time now);
  bool evict_next(std::vector<Spare>& list);
  void erase(const wire::BlockName& name);

  Duration budget_;
  Readers& readers_;
  transport::Counters& counters_;
  BlockTable blocks_;
  absl::flat_hash_map<wire::BlockName, Duration> begun_;
  Duration held_{};
  Duration peak_{};

  std::vector<Spare> spares_;  // the first to go last
  Time listed_at_ = Time::min();
  Time may_list_after_ = Time::min();
  std::vector<TitleId> to_list_;
  std::vector<TitleId> to_tidy_;
  std::vector<Spare> least_pressing_;  // of the pinned, the first to go last
  Time ranked_at_ = Time::min();
};

}  // namespace kvod::access
