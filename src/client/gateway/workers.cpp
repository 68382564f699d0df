#include "client/gateway/workers.h"

namespace kvod::gateway {

Workers::Workers(std::size_t threads) {
  while (threads_.size() < threads) {
    threads_.emplace_back([this] {
      while (run_one() > 0) {
        const Time woke = std::chrono::steady_clock::now();
        poll();
        std::this_thread::sleep_until(woke + kNap);
      }
    });
  }
}

void Workers::halt() {
  stop();
  threads_.clear();
}

}  // namespace kvod::gateway
