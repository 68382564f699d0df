#pragma once

#include <spdlog/async_logger.h>

#include <memory>
#include <string>

namespace kvod::daemon {

// While it lives, spdlog writes one JSON object a line to standard error, from a thread of its own,
// so that a slow disk never holds up the node. When that falls behind, the oldest lines are lost.
class JsonLog {
 public:
  explicit JsonLog(const std::string& node);
  ~JsonLog();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

}  // namespace kvod::daemon
