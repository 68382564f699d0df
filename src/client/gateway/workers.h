#pragma once

#include <sys/types.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>
#include <vector>

#include "base/core/time.h"

namespace kvod::gateway {

// Waking a thread costs more than most of what it is woken for. So the gateway's threads, once they
// have caught up, let work gather for this long. See journal/hls-from-a-box.md.
inline constexpr Duration kNap = std::chrono::milliseconds(4);

// Threads that run Asio's handlers.
class Workers : boost::asio::io_context {
 public:
  explicit Workers(std::size_t threads);
  ~Workers() { halt(); }

  using io_context::get_executor;

  const std::vector<pid_t>& thread_ids() const { return thread_ids_; }
  void halt();
  // After `halt`: destroys the handlers that never ran, and with them the connections.
  using io_context::shutdown;

 private:
  void work();

  boost::asio::executor_work_guard<executor_type> until_halted_{get_executor()};
  std::vector<pid_t> thread_ids_;
  std::vector<std::jthread> threads_;
};

}  // namespace kvod::gateway
