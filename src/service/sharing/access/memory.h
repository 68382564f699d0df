#pragma once

#include <span>
#include <vector>

#include "base/core/phase.h"

namespace kvod::sharing {

// A synch buffer holds a block that is coming and one that is going for each stream.
inline constexpr Seconds kWorkingRoom = 0.9;

// The film that can pass through a synch buffer.
constexpr Rate most_through(ByteCount buffer) { return rate_of(buffer, kWorkingRoom); }

// Film in the synch buffer: each of these blocks from when one phase reaches it until another does.
struct Hold {
  BlockRange blocks;
  Phase arrives = Phase::already();
  Phase leaves = Phase::never();
  // The hindmost reader that is known. A hold that is made between two regroupings lasts longer, in
  // case others turn out to want its film.
  Phase last_reader = leaves;

  static Hold in_case(BlockRange blocks, Phase arrives, Phase leaves) {
    return {blocks, arrives, leaves, Phase::already()};
  }

  BlockRange present(const Timeline& timeline, Time now, Seconds linger = 0) const {
    return blocks &
           BlockRange{due_until(timeline, leaves - linger, now), due_until(timeline, arrives, now)};
  }
};

// A block stays this long after its last reader, while it is sent and in case a box lost part of
// it.
inline constexpr Seconds kLinger = 0.6;

// How much film the synch buffer holds now, and will hold if nobody acts again.
class MemoryCalendar {
 public:
  // What one title has booked: times, in milliseconds, at which it starts or stops growing.
  struct Entry {
    struct Bend {
      std::int64_t at;
      int slope;
    };
    std::vector<Bend> bends;
    std::int64_t level = 0;
  };

  // Replaces what `entry` had booked with these holds, and `fixed` more.
  void book(Entry& entry, const Cadence& cadence, Rate rate, std::span<const Hold> holds,
            ByteCount fixed, Time now);
  void advance(Time now);

  ByteCount held(Time now) const;
  // The most that it will hold: ever, or before a merge that is undone now would free its film.
  ByteCount forecast() const;
  ByteCount imminent() const;

 private:
  static constexpr std::int64_t kSeconds = 1024;  // merges are seldom longer, and are booked again

  // A straight line over milliseconds of time. Its slope is in thousandths of a stream.
  struct Line {
    std::int64_t level = 0;
    std::int64_t slope = 0;
  };

  void enter(const Entry& entry, int sign);
  ByteCount most_within(std::int64_t seconds) const;
  Line through(std::int64_t second, Line line) const;

  std::int64_t second_ = 0;  // what bends before it began is in `past_`
  Line past_;
  std::vector<Line> coming_ = std::vector<Line>(kSeconds);
};

}  // namespace kvod::sharing
