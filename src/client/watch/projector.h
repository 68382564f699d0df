#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "client/playout/playout.h"
#include "client/watch/outlet.h"

namespace kvod::watch {

// Makes the MPEG-TS and writes it on a thread of its own, so that neither a splice nor a slow
// reader keeps the box from its packets. Destroying it finishes what was queued.
class Projector {
 public:
  using Job = std::function<Bytes(playout::Playout&)>;

  // Called on the projector's thread.
  struct Signals {
    std::function<void()> caught_up;
    std::function<void(std::exception_ptr)> ended;  // null if the reader just went away
  };

  Projector(const Title& title, std::size_t audio_track, Outlet& outlet, Signals signals);

  void add(Job job);
  bool is_behind() const;

 private:
  void run(const std::stop_token& stop);
  Job take(const std::stop_token& stop);

  playout::Playout playout_;
  Outlet& outlet_;
  Signals signals_;
  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Job> jobs_;  // under mutex_
  std::jthread thread_;
};

}  // namespace kvod::watch
