#pragma once

#include <functional>
#include <vector>

#include "lab/scenario/node_name.h"
#include "lab/simulate/scheduler.h"
#include "protocol/wire/network.h"

namespace kvod::lab::simulate {

// A machine's own clock.
struct Clock {
  Duration offset{};
  double drift = 0;  // seconds gained each second

  Time read(Time true_time) const;
  Time true_time_of(Time reading) const;  // the earliest at which it reads so much
};

// A machine that runs one endpoint on its own clock. It can be stopped, and paused.
class Host {
 public:
  using Task = std::function<void(Time)>;

  Host(Scheduler& scheduler, NodeName name, Clock clock)
      : scheduler_(scheduler), name_(name), clock_(clock) {}
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  void start(wire::Endpoint& endpoint);
  void stop();
  // While it is paused, tasks wait, and datagrams too until the socket's buffer is full.
  void pause() { ++pauses_; }
  void wake();

  bool running() const { return endpoint_ != nullptr && pauses_ == 0; }
  Time now() const { return clock_.read(scheduler_.now()); }

  // Does the task with the endpoint now, or on waking, or never if the host has stopped.
  template <typename Work>
  void run(Work work) {
    if (running()) [[likely]] {
      work(now());
      settle();
    } else if (endpoint_ != nullptr && backlog_.size() < kMaxBacklog) {
      backlog_.emplace_back(std::move(work));
    }
  }
  // Wraps a completion so that it runs on this host, unless the host has stopped since.
  template <typename... Results>
  auto completion(std::function<void(Time, Results...)> done) {
    return [this, life = life_, done = std::move(done)](const Results&... results) {
      if (life != life_) return;
      Task task = [=](Time now) { done(now, results...); };
      running() ? run(std::move(task)) : backlog_.push_back(std::move(task));
    };
  }

  wire::Endpoint& endpoint() { return *endpoint_; }

  std::function<void()> after_each_turn;

 private:
  static constexpr std::size_t kMaxBacklog = 4096;

  void settle();
  void ring();

  Scheduler& scheduler_;
  NodeName name_;
  Clock clock_;
  wire::Endpoint* endpoint_ = nullptr;
  std::uint64_t life_ = 0;
  int pauses_ = 0;
  std::vector<Task> backlog_;

  Time alarm_ = kNever;  // in true time
  Time rung_{};
  int rings_ = 0;  // at that same time
};

}  // namespace kvod::lab::simulate
