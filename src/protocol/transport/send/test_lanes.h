#pragma once

#include <vector>

#include "base/core/due_queue.h"
#include "base/core/random.h"
#include "protocol/wire/lanes.h"

namespace kvod::transport::test {

// Lanes on the test's own thread and clock. A task takes up to a millisecond to reach its thread.
class TestLanes final : public wire::Lanes {
 public:
  struct Spec {
    std::size_t count = 0;
    std::uint64_t seed = 0;
  };

  TestLanes(const Time& now, wire::Network& network, Spec spec)
      : now_(now), network_(network), random_(spec.seed), reached_at_(spec.count + 1) {}

  std::size_t count() const override { return reached_at_.size() - 1; }
  wire::Network& network(std::size_t /*lane*/) override { return network_; }
  void start(std::size_t /*lane*/, wire::Endpoint& endpoint) override {
    endpoints_.push_back(&endpoint);
  }
  void stop() override { endpoints_.clear(); }
  void post(std::size_t lane, Task task) override {
    Time& at = reached_at_.at(lane);
    at = std::max(at, now_ + to_duration(random_.between(0, 0.001)));
    tasks_.add(at, std::move(task));
  }
  void post_to_head(Task task) override { post(count(), std::move(task)); }

  wire::Endpoint& endpoint(std::size_t lane) { return *endpoints_.at(lane); }
  Time deadline() const {
    Time next = tasks_.next();
    for (const wire::Endpoint* lane : endpoints_) next = std::min(next, lane->deadline());
    return next;
  }
  void advance() {
    while (tasks_.next() <= now_) tasks_.take()(now_);
    for (wire::Endpoint* lane : endpoints_) {
      if (lane->deadline() <= now_) lane->advance(now_);
    }
  }

 private:
  const Time& now_;
  wire::Network& network_;
  Random random_;
  std::vector<Time> reached_at_;  // by each lane's last task, and then by the head's
  std::vector<wire::Endpoint*> endpoints_;
  DueQueue<Task> tasks_;
};

}  // namespace kvod::transport::test
