#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "base/io/socket.h"

namespace kvod::io {

// Joins and leaves groups on a thread of its own. Linux does both under one lock for the whole
// machine, and whoever is preempted while holding it would hold up every loop that waits there.
class Joiner {
 public:
  Joiner();
  ~Joiner();

  // Soon calls `join` with the socket, on its own thread. The socket is closed soon after the last
  // copy of the result goes, on any thread, which must be while the joiner lives.
  std::shared_ptr<Socket> join(Socket socket, std::function<void(const Socket&)> join);
  // It has made every join that was asked for before this time. kNever if none waits.
  Time behind_since() const { return waiting_ > 0 ? reached_.load() : kNever; }

 private:
  std::atomic<int> waiting_ = 0;
  std::atomic<Time> reached_{};  // when the join that it last took up was asked for
  Loop loop_;
  std::jthread thread_;
};

}  // namespace kvod::io
