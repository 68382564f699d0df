#include "client/gateway/workers.h"

#include <spdlog/spdlog.h>

namespace kvod::gateway {

Workers::Workers(std::size_t threads) {
  while (threads_.size() < threads) threads_.emplace_back([this] { work(); });
}

void Workers::work() {
  while (!stopped()) {
    try {
      run_one();
      const Time woke = std::chrono::steady_clock::now();
      poll();
      std::this_thread::sleep_until(woke + kNap);
    } catch (const std::exception& error) {
      // A handler touches only its own player, whose trouble must not end the others' films.
      spdlog::error("a player's task failed: {}", error.what());
    }
  }
}

void Workers::halt() {
  stop();
  threads_.clear();
}

}  // namespace kvod::gateway
