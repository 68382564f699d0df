#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/core/trouble.h"
#include "service/flash/drive.h"
#include "service/flash/speed_limit.h"
#include "service/flash/stock.h"
#include "service/server/read_ahead.h"

namespace kvod::flash {

struct Config {
  Drive* drive = nullptr;         // none: the node has no flash
  media::Shelf* shelf = nullptr;  // the drive, or whatever stands in front of its reads
  ByteCount capacity;
};

struct Status {
  bool failing = false;
  ByteCount capacity;
  ByteCount used;
  std::size_t titles = 0;
  std::size_t scan_tracks = 0;
  std::size_t filling = 0;
  std::size_t viewers = 0;  // who are served from it
  std::optional<double> speed_limit;
  std::uint64_t reads = 0;
  Seconds reading = 0;  // the time that they took
  ByteCount read;
  ByteCount written;
  ByteCount written_in_life;
};

// The flash under an access node's synch buffer: a Stock, and the drive that has its blocks.
// Nothing depends on the drive, for a block that it does not give in time is fetched like any
// other.
class Tier final : private media::Shelf {
 public:
  struct Owner {
    // The block if the synch buffer has it, or else null.
    std::function<wire::BlockRef(Time, const wire::BlockName&)> buffered;
    server::ReadAhead::Arrived arrived;
    std::function<void(Time)> failed;  // the drive has begun to fail
  };

  // Answers that the drive has not yet given must die with this.
  Tier(const Config& config, double stream_bytes, double streams, const Directory& directory,
       sharing::AccessPolicy& policy, transport::Counters& counters, Owner owner);

  bool serves(const wire::BlockName& name) const { return stock_.serves({name.title, name.track}); }
  // For the blocks that it serves.
  transport::BlockSource& blocks() { return blocks_; }
  // Whether the title's viewers would be better off at a peer, whose drive has the same.
  bool has_failed(TitleId title) const { return failing_ && holds(title); }

  // A block has come from a server, for whatever reason.
  void offer(Time now, const wire::BlockName& name);
  void follow(Time now, const Ranking& ranking);
  void review(Time now);  // many times a second

  Stock& stock() { return stock_; }
  const Stock& stock() const { return stock_; }
  Status status() const;
  Troubles troubles(Time now) const;

 private:
  bool holds(TitleId title) const override { return stock_.holds({title, Track::kPlay}); }
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

  void survey(Time now);
  void on_survey(Time now, const Drive::Survey& survey);
  void limit_viewers(Time now);
  void try_speed(Time now);
  void glean(Time now);
  void on_written(Time now, const wire::BlockName& name);
  void give_up(Time now, TrackId id, const std::string& trouble);
  ByteCount film_in(const wire::Block& block) const;

  Config config_;
  double stream_bytes_;
  const Directory& directory_;
  transport::Counters& counters_;
  Owner owner_;
  Stock stock_;
  SpeedLimit limit_;
  server::ReadAhead blocks_;
  absl::flat_hash_set<wire::BlockName> writing_;

  bool mounted_ = false;
  bool surveying_ = false;
  bool failing_ = false;
  Time moved_by_ = kNever;   // while its viewers are given time to move
  std::uint64_t tried_ = 0;  // blocks, in trials of its speed
  TrackId gleaned_;          // whose turn was the last
  Time survey_at_;
  Time tend_at_;
  std::string unreadable_;
  std::string unwritable_;
  Time damaged_until_;
  Status totals_;
  ByteCount recorded_;  // of `written_in_life`, on the drive
};

}  // namespace kvod::flash
