#pragma once

#include <list>
#include <memory>

#include "base/core/title.h"
#include "protocol/transport/agenda.h"
#include "protocol/transport/send/block_set.h"
#include "protocol/transport/send/parity_level.h"
#include "protocol/transport/send/receiver.h"

// What a Sender keeps for each stream and for each rider on it.
namespace kvod::transport {

// With less in hand, a box could not ride out a repair.
inline constexpr Duration kLeastLead = std::chrono::milliseconds(800);

struct Stream;

// A stream releases its blocks as they fall due. What it does not multicast to a rider is that
// ride's backlog, which goes by unicast and in order.
struct Ride : Appointment {
  Stream* stream = nullptr;
  sharing::RiderId rider{};
  Receiver* receiver = nullptr;

  BlockRange span;
  BlockSet sent;
  BlockRange multicast;  // the last run of those that went to the group
  BlockIndex released = 0;
  Time sent_at = Time::min();
  BlockIndex sent_last = -1;

  // Its backlog's place among those that wait for the budget.
  struct Place : Appointment {
    Ride* ride = nullptr;
  } place{{}, this};
  Seconds phase = sharing::kParked;  // the stream's, when the backlog fell due
  Time turn_at;          // when its reservation next pays for a block; an earlier one is a burst
  Time waiting_since;    // for room for its next block
  bool starved = false;  // its next block is not at the source
  int starting = 0;      // how many more blocks a viewer may be waiting for

  Receiver::Version joined_in = 0;  // 0: not in the stream's group
  Time idle_since = kNever;

  BlockIndex next() const { return sent.first_absent(span.from); }
  bool owes(BlockIndex block) const { return span.contains(block) && !sent.contains(block); }
  bool has_backlog() const { return next() < std::min(released, span.until); }
  bool is_over() const;
  Time shown_at(BlockIndex block) const;
  Time pressing_at(BlockIndex block) const {
    return receiver->picture() ? shown_at(block) - kLeastLead : kNever;
  }
  bool hears_group() const { return joined_in != 0 && receiver->has_seen(joined_in); }

  // Policy takes what was due for sent, so a later start skips only what was not.
  void change_span(BlockRange blocks) {
    if (has_backlog() && blocks.from > span.from) {
      for (BlockIndex block = released; block < blocks.from; ++block) sent.insert(block);
      blocks.from = span.from;
    }
    span = blocks;
  }
  void mark_sent(Time now, BlockIndex block) {
    sent.insert(block);
    sent_last = block;
    sent_at = now;
    starting = std::max(starting - 1, 0);
  }
};

struct Stream : Appointment {
  StreamId id{};
  TitleId title{};
  Timeline timeline;
  Seconds phase = sharing::kParked;
  bool interaction = false;

  BlockIndex head = 0;  // the next block to release
  BlockRange expected;  // what the source has been told of
  bool running = false;
  Time idle_since = kNever;

  std::list<Ride> rides;
  std::shared_ptr<Group> group;
  ParityLevel parity;

  wire::BlockName name_of(BlockIndex block) const { return {title, wire::Track::kPlay, block}; }
  wire::Purpose purpose() const {
    return interaction ? wire::Purpose::kInteraction : wire::Purpose::kService;
  }
  Time due_at(BlockIndex block) const {
    return block < timeline.blocks() ? to_time(timeline.start_of(block) - phase) : kNever;
  }
  // The first block that is not yet due.
  BlockIndex due_until(Time now) const {
    const BlockIndex block = timeline.block_from(to_seconds(now) + phase);
    return due_at(block) <= now ? block + 1 : block;
  }
};

// A server does not know the picture, and takes it to be as near as it may be. A stream that has
// dropped back or parked has done so because its node takes the backlog for sent.
inline Time Ride::shown_at(BlockIndex block) const {
  const Seconds picture =
      receiver->picture().value_or(std::max(phase, stream->phase) - sharing::kLead);
  return to_time(stream->timeline.start_of(block) - picture);
}

// A ride with an end is over too when its stream has stopped for good just short of that end.
inline bool Ride::is_over() const {
  const bool stranded = stream->phase == sharing::kParked && span.until < stream->timeline.blocks();
  return next() >= span.until || (stranded && !has_backlog());
}

}  // namespace kvod::transport
