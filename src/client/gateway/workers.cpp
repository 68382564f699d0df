#include "client/gateway/workers.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

namespace kvod::gateway {

Workers::Workers(std::size_t threads) {
  while (threads_.size() < threads) {
    std::promise<pid_t> promise;
    std::future<pid_t> id = promise.get_future();
    threads_.emplace_back([this, promise = std::move(promise)]() mutable {
      promise.set_value(::gettid());
      work();
    });
    thread_ids_.push_back(id.get());
  }
}

void Workers::work() {
  while (!stopped()) {
    try {
      run_one();
      const Time woke = std::chrono::steady_clock::now();
      poll();
      std::this_thread::sleep_until(woke + kNap);
    } catch (const std::logic_error& broken) {
      // A viewing's own faults end in Slot::fail. This one is in what all players share.
      spdlog::critical("an invariant is broken: {}", broken.what());
      std::abort();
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
