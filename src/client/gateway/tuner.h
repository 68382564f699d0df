#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <memory>

#include "client/settop/set_top.h"

namespace kvod::gateway {

// The gateway's set-top boxes, one for each player. They live on the loop's thread, which does no
// muxing and never waits for a player, so no player can disturb another's box.
class Rack {
 public:
  static constexpr std::size_t kMaxBoxes = 500;
  static constexpr std::size_t kMaxBoxesPerSubscriber = 8;

  Rack(io::Loop& loop, const cluster::Cluster& cluster);
  ~Rack();

  // On the loop: closes every box, and stops the loop once their last saves are in.
  void shut_down(Time now);

 private:
  friend class Tuner;
  struct Slot;

  void stop_rivals(Time now, const Slot& newest);
  void sweep(Time now);

  io::Loop& loop_;
  const cluster::Cluster& cluster_;
  io::Udp udp_;
  io::Timer sweeper_;
  std::vector<std::shared_ptr<Slot>> slots_;
  bool shutting_down_ = false;
};

// A connection's handle on its box. Calls go to the loop, and the box's output comes back on the
// connection's strand. Destroying it saves the position and closes the session.
class Tuner {
 public:
  static constexpr std::size_t kMaxBacklogBytes = std::size_t{2} << 20;

  // If the rack is full, `open` is answered by a refusal.
  Tuner(Rack& rack, const auth::Token& token, std::weak_ptr<settop::Screen> screen,
        boost::asio::any_io_executor strand);
  Tuner(const Tuner&) = delete;
  ~Tuner();

  // Stops the subscriber's other players.
  void open(std::string title, std::optional<FrameIndex> frame);
  void press(settop::Press press);

  // Holds the box while the player is too far behind, until it has caught up.
  void note_backlog(std::size_t bytes);

 private:
  using Task = std::function<void(Time, settop::SetTop&)>;
  void run(Task task);

  Rack& rack_;
  std::shared_ptr<Rack::Slot> slot_;
  bool holding_ = false;
};

}  // namespace kvod::gateway
