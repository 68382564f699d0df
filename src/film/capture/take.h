#pragma once

#include "base/core/trouble.h"
#include "film/capture/cut/cutter.h"
#include "film/capture/duty.h"
#include "film/capture/feed/listener.h"
#include "film/capture/steward.h"
#include "film/capture/turn.h"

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
    BlockIndex blocks = 0;  // that have been stored, by either recorder
    std::uint64_t written = 0;
    std::uint64_t kept = 0;  // of those
    std::uint64_t missing_frames = 0;
    Seconds behind = 0;  // the air, at the end of the last stored block
    bool is_whole = false;
    std::optional<Date> held_since;     // if it has enough of the programme to give it a format
    bool may_hold_more = true;          // of the feed than is stored, or the order says so
    std::optional<Date> backlog_until;  // its last picture, if it is behind the air with that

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
  void note_stored(BlockIndex block, const Layout& own);
  void run(const std::stop_token& stop);
  void watch_voters(const std::stop_token& stop);
  ServerAddresses servers() const;
  void listen();
  void recall(const std::stop_token& stop);
  void await_format(const std::stop_token& stop);
  void hold(std::optional<Date> since);
  Room room() const;
  bool awaits(std::set<std::uint32_t> recorders);
  void record(const std::stop_token& stop);
  recording::Sighting store_block(BlockIndex block, const Cursor& from,
                                  const std::stop_token& stop);

  const Site& site_;
  Ports& ports_;
  const std::unique_ptr<Spool> spool_;
  bool has_recalled_ = false;
  Cutter cutter_;
  CurrentPanel panel_;
  bool is_unrecordable_ = false;  // so it holds nothing against a call-off
  Deference deference_;
  Date began_;
  mutable std::mutex mutex_;  // guards the next eight
  Order order_;
  Figures figures_;
  Hearing hearing_;
  std::string failure_;
  std::unique_ptr<Listener> listener_;
  ServerAddresses servers_;
  std::vector<std::string> unable_voters_;
  std::set<std::uint32_t> awaited_;  // recorders, for their backlogs
  std::jthread thread_;              // last, so that they end first
  std::jthread watching_;            // apart, since a roll call waits for a server that hangs
};

}  // namespace kvod::capture
