#pragma once

#include <future>

#include "film/capture/feed/listener.h"
#include "film/capture/site.h"
#include "film/capture/take.h"
#include "film/recording/switchboard.h"

namespace kvod::capture {

// Hears and spools an order's feed while its recorder lacks the date, without which no block can be
// cut. A take then goes on with both parts, so that the feed has no break.
struct Vigil {
  std::unique_ptr<Spool> spool;
  std::unique_ptr<Listener> listener;

  // Keeps the references. Does nothing if it is listening, and throws Error if it cannot.
  void listen(const Site& site, Ports& ports, const Order& order);
};

// Gives a take its feed, its time and its answers, and does what it wants, on a thread of its own.
class TakeDriver {
 public:
  // Keeps the references.
  TakeDriver(const Site& site, Ports& ports, Order order, ServerAddresses servers, Vigil vigil);

  // All four are for any thread.
  Order order() const;
  void amend(const Order& order, const ServerAddresses& servers);
  TakeReport::Figures figures() const;
  Troubles troubles() const;
  Cover cover() const;

 private:
  Moment now() const { return {std::chrono::steady_clock::now(), site_.date()}; }
  void run(const std::stop_token& stop);
  Time take_a_turn(const std::stop_token& stop);
  void listen();
  void switch_the_listener();
  void recall(const std::stop_token& stop);
  void replace(Steward::Absentee absentee, const std::stop_token& stop);
  TakeReport::Intake intake() const;  // under the lock
  void compare_notes();

  const Site& site_;
  Ports& ports_;
  const std::unique_ptr<Spool> spool_;
  Take take_;
  recording::Switchboard switchboard_{site_.cluster.keys};
  bool has_recalled_ = false;
  std::future<void> replacing_;  // apart, since the store may be slow to answer
  mutable std::mutex mutex_;     // guards the next three
  TakeReport report_ = take_.report();
  ServerAddresses servers_;
  std::unique_ptr<Listener> listener_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::capture
