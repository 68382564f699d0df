#pragma once

#include <atomic>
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

  // Soon makes the socket a member. It is closed soon after the last copy of the result goes, on
  // any thread, which must be while the joiner lives.
  std::shared_ptr<Socket> join(Socket socket, const group_source_req& membership);

  std::uint64_t failures() const { return failures_; }

 private:
  Loop loop_;
  std::atomic<std::uint64_t> failures_ = 0;
  std::jthread thread_;
};

}  // namespace kvod::io
