#pragma once

#include "base/core/trouble.h"
#include "film/capture/duty.h"
#include "film/capture/feed/listener.h"
#include "film/capture/steward.h"
#include "film/capture/trail.h"

namespace kvod::capture {

// Hears and spools an order's feed while its recorder lacks the date, without which no block can be
// cut. A take then goes on with both parts, so that the feed has no break.
struct Vigil {
  std::unique_ptr<Spool> spool;
  std::unique_ptr<Listener> listener;

  // Keeps the references. Does nothing if it is listening, and throws Error if it cannot.
  void listen(const Site& site, Ports& ports, const Order& order);
};

// One recorder's work on one order, on a thread of its own: it hears the feed, and sees each block
// through to the servers. Once the order has its format, it needs no store.
class Take {
 public:
  struct Figures {
    BlockIndex blocks = 0;  // that either recorder has stored, and this one has gone past
    std::uint64_t written = 0;
    std::uint64_t kept = 0;  // of those
    std::uint64_t mended = 0;
    std::uint64_t missing_frames = 0;
    Seconds behind = 0;  // the air, at the end of the last stored block
    bool is_whole = false;
    std::optional<Date> held_since;  // if it has enough of the programme to give it a format
    bool may_hold_more = true;       // of the feed than is stored
    Account account;

    bool is_late() const;
  };

  // Keeps the references.
  Take(const Site& site, Ports& ports, Order order, ServerAddresses servers, Vigil vigil);

  // All four are for any thread.
  Order order() const;
  void amend(const Order& order, const ServerAddresses& servers);
  Figures figures() const;
  Troubles troubles() const;

 private:
  // What this recorder has heard of the blocks that have been stored, whoever wrote them.
  struct Hearing {
    bool has_joined = false;  // it has heard one whole since it began, and not just recalled it
    std::optional<BlockIndex> whole_until;  // the end of the last one that it had whole
    std::optional<int> silent_track;        // in the latest one, like the next
    std::optional<std::string> unrecorded_sound;
  };

  bool is_joining_at(BlockIndex block) const;
  std::optional<Trouble> trouble_of_hearing(const std::string& losses) const;  // under the mutex
  void pass(Trail& trail, const recording::Sighting& seen);
  void run(const std::stop_token& stop);
  void watch_voters(const std::stop_token& stop);
  ServerAddresses servers() const;
  void listen();
  void recall(const std::stop_token& stop);
  void await_format(const std::stop_token& stop);
  void hold(const Order& known, std::optional<Date> since);
  void note_whether_it_holds_more(const Order& known, bool holds_more);
  void record(const std::stop_token& stop);
  Seconds take_a_step(Trail& trail);
  void count(Trail::Step step, const Cutter::Block& made);

  const Site& site_;
  Ports& ports_;
  const std::unique_ptr<Spool> spool_;
  bool has_recalled_ = false;
  Cutter cutter_;
  std::optional<Trail> trail_;  // once there is a format
  CurrentPanel panel_;
  bool is_unrecordable_ = false;  // so it holds nothing against a call-off
  Date began_;
  mutable std::mutex mutex_;  // guards the next eight
  Order order_;
  Figures figures_;
  Hearing hearing_;
  std::string failure_;
  std::unique_ptr<Listener> listener_;
  ServerAddresses servers_;
  std::vector<std::string> unable_voters_;
  BlockIndex stored_until_ = 0;  // which is ahead of a recorder that mends, or has a long path
  std::jthread thread_;          // last, so that they end first
  std::jthread watching_;        // apart, since a roll call waits for a server that hangs
};

}  // namespace kvod::capture
