#pragma once

#include <deque>
#include <optional>

#include "base/core/trouble.h"
#include "base/core/units.h"
#include "protocol/transport/measure/choke.h"

namespace kvod::transport {

// Finds out how much an access node's link brings in. It is taken to be as wide in as out, until
// what arrives shows otherwise: see journal/bug-node-keeps-no-account-of-its-intake.md.
//
// It is wider if more than the budget arrives whole. It is narrower if film from most servers
// begins to be lost, or that from all of them to queue, just as more arrives than ever arrived
// whole. A link that is merely lossy or long is so at any load. It is choked if it has narrowed
// so far that less arrives than the feeds need.
class IntakeMeter {
 public:
  // Since the node started.
  struct Use {
    ByteCount arrived;
    std::uint64_t packets = 0;
    std::uint64_t lost = 0;  // from the midst of blocks, so not by a server that is slow or dead
  };

  struct Signs {
    bool shared = false;  // the losses are not those of one server among others
    Duration queue{};     // how long what every server sends waits on its way
    Rate feeds;
    Duration date{};  // since midnight, so that it fits however wrong the clock
  };

  explicit IntakeMeter(Rate budget) : budget_(budget) {}

  void set_budget(Rate streams) { budget_ = streams; }
  // Every 50 ms or so. Returns the film to ask the servers for, as a trial of a choked link.
  ByteCount advance(Time now, const Use& use, const Signs& signs);
  // What waited in the node's sockets meanwhile will seem to arrive all at once.
  void note_hold_up(Time now) { held_up_at_ = now; }

  // A burst has lately lost film.
  bool was_overrun(Time now) const;
  // There is a queue, which will go once starts and repair are held back, or the node sheds feeds.
  bool can_drain_queue(Rate feeds, Time now) const;
  // What the servers may send beside feeds of so many streams.
  Rate spare_beside(Rate feeds, Time now) const;
  // What feeds may take, for a newcomer to be let in. A link that is not narrow needs no limit,
  // since the node books a stream out for every one that its viewers need in.
  Rate for_feeds(Time now) const;
  // What a choked link brings in. The node must shed feeds to fit it.
  Rate choked_to(Time now) const { return choke_ ? choke_->usable(now) : Rate::unlimited(); }
  // What may be asked for again. Servers send that at once, whatever their shares.
  Rate for_repair(Rate feeds, Time now) const;
  // The link is narrow, by a finding or by a choke.
  bool is_suspect() const { return narrow_ || choke_; }
  Troubles troubles() const;

 private:
  struct Reading {
    Time at;
    Use use;
  };
  struct Spell {
    Rate arriving;
    bool loses = false;
  };
  struct Finding {
    Rate streams;
    Time confirmed_at;
  };

  Spell last(Duration length) const;
  void weigh_bursts(Time now);
  bool is_saturated() const;
  bool has_standing_queue(Time now) const;
  void look_for_choke(Time now, const Signs& signs);
  void weigh_load(Time now, bool shared);
  Rate capacity(Time now) const;

  Rate budget_;
  std::deque<Reading> readings_;
  Rate best_burst_;  // these two arrived whole
  Rate best_load_;
  Time overrun_at_ = Time::min();
  Time held_up_at_ = Time::min();
  Time queued_at_ = Time::min();
  Time queued_since_ = kNever;
  Time long_queue_since_ = kNever;
  std::optional<Finding> narrow_;
  std::optional<Choke> choke_;
};

}  // namespace kvod::transport
