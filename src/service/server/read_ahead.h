#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "film/media/shelf.h"
#include "protocol/transport/counters.h"
#include "protocol/transport/send/block_source.h"
#include "service/server/read_meter.h"

namespace kvod::server {

// The blocks that a server is about to send or may have to repair. Each is read from the shelf
// once, however many streams and nodes want it at that moment.
class ReadAhead final : public transport::BlockSource {
 public:
  using Arrived = std::function<void(Time, const wire::BlockName&)>;

  ReadAhead(media::Shelf& shelf, ReadMeter& disk, transport::Counters& counters, Arrived arrived,
            Duration keep_for_repair = std::chrono::milliseconds(150))
      : shelf_(shelf),
        disk_(disk),
        counters_(counters),
        arrived_(std::move(arrived)),
        keep_for_repair_(keep_for_repair) {}

  wire::BlockRef find(Time now, const wire::BlockName& name) override;
  void expect(Time now, const wire::BlockName& name) override;

  // Also reads the blocks that have been recorded since they were asked for.
  // A server that runs late reads its asks as much later.
  void drop_stale(Time now, Duration lateness = {});
  // Keeps an idle disk reading, so that it can show that it is well again.
  void exercise(Time now);

  std::uint64_t reads() const { return reads_; }
  Duration time_reading() const { return time_reading_; }  // summed over them

 private:
  struct Entry {
    enum class State : std::uint8_t { kAwaited, kReading, kDone };

    wire::BlockRef block;
    State state = State::kAwaited;
    int expected = 0;  // by streams that have not taken it yet
    Time touched;
    Time read_at;
    Time lent{};  // when it was last seen to be on its way out
  };

  Entry* touch(Time now, const wire::BlockName& name);
  void read_if_stored(Time now, const wire::BlockName& name, Entry& entry);
  bool may_repeat(const Entry& entry, Time as_of) const;
  void read(Time now, const wire::BlockName& name, Entry& entry);
  void finish(Time now, const wire::BlockName& name, wire::BlockRef block);

  media::Shelf& shelf_;
  ReadMeter& disk_;
  transport::Counters& counters_;
  Arrived arrived_;
  Duration keep_for_repair_;
  absl::flat_hash_map<wire::BlockName, Entry> entries_;
  std::size_t reading_ = 0;
  std::uint64_t reads_ = 0;
  Duration time_reading_{};
  wire::BlockName probe_;  // the last whose read has ended, or else the last to be read
  Time answered_up_to_;    // when the newest read began that has ended
  absl::flat_hash_map<TitleId, wire::BlockName> repeated_;  // whose read is under way once more
};

}  // namespace kvod::server
