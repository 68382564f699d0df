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
    std::function<void()> moved_on;  // to another frame
    std::function<void()> caught_up;
    std::function<void(std::exception_ptr)> ended;  // null if the reader just went away
  };

  Projector(const Title& title, std::size_t audio_track, Outlet& outlet, Signals signals);

  void add(Job job);
  void show(const box::FrameRun& run);
  void drop_frames();  // that it has not begun
  // The picture goes elsewhere, so the frames that were written are no longer the viewer's place.
  void forget_frames();
  // Play goes on after a pause from the frame that was seen. Those written since are not repeated.
  void go_on();
  // Of the frames since they were last forgotten, as in FramesInFlight.
  std::optional<FrameIndex> seen(Time now);
  std::optional<FrameIndex> stops_at(Time now) const;
  // While it stands still it begins nothing, so that a control acts on exactly that frame.
  void stand_still(bool still);
  bool is_behind() const;

 private:
  struct Queued {
    Job job;
    std::optional<FrameIndex> frame;
  };

  void enqueue(Queued queued);
  void run(const std::stop_token& stop);
  Job take(const std::stop_token& stop);

  playout::Playout playout_;
  Outlet& outlet_;
  Signals signals_;
  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Queued> jobs_;  // under mutex_, like the next three
  FramesInFlight in_flight_;
  std::optional<FrameIndex> written_before_pause_;
  bool still_ = false;
  std::jthread thread_;
};

}  // namespace kvod::watch
