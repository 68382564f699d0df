#pragma once

#include <functional>
#include <list>
#include <vector>

#include "lab/scenario/node_name.h"
#include "lab/simulate/cpu.h"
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

// A machine that runs one endpoint on its own clock. It can be stopped, and paused. Its work takes
// no time, unless it is given a processor.
class Host {
 public:
  using Task = std::function<void(Time)>;

  Host(Scheduler& scheduler, NodeName name, Clock clock)
      : scheduler_(scheduler), name_(name), clock_(clock) {}
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  void limit_speed(double speed) { cpu_ = std::make_unique<Cpu>(name_.role, speed); }
  Cpu* cpu() { return cpu_.get(); }

  // Another thread of the same process, with a processor like its own. It is paused with this one.
  Host& add_thread();
  std::size_t threads() const { return threads_.size(); }
  Host& thread(std::size_t index) { return *std::next(threads_.begin(), std::ptrdiff_t(index)); }

  void start(wire::Endpoint& endpoint);
  void stop();
  // While it is paused, tasks wait, and datagrams too until the socket's buffer is full.
  void pause();
  void wake();

  bool running() const { return endpoint_ != nullptr && pauses_ == 0; }
  Time now() const { return clock_.read(scheduler_.now()); }
  // When the job in hand began to wait for the processor.
  std::optional<Time> arrival() const { return arrival_; }
  // When no film last waited for the processor.
  Time caught_up_at() const {
    return clock_.read(std::min(scheduler_.now(), cpu_ ? cpu_->behind_since(Lane::kFilm) : kNever));
  }

  // Does the task with the endpoint as soon as it can, or never if the host has stopped.
  template <typename Work>
  void run(Work work, Lane lane = Lane::kCompletions) {
    if (cpu_) {
      queue(lane, std::move(work));
    } else if (running()) [[likely]] {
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
      running() || cpu_ ? run(std::move(task)) : backlog_.push_back(std::move(task));
    };
  }

  wire::Endpoint& endpoint() { return *endpoint_; }

  std::function<void()> after_each_turn;

 private:
  static constexpr std::size_t kMaxBacklog = 4096;

  void settle();
  void ring();
  void queue(Lane lane, Task task);
  bool do_next_job();

  Scheduler& scheduler_;
  NodeName name_;
  Clock clock_;
  wire::Endpoint* endpoint_ = nullptr;
  std::uint64_t life_ = 0;
  int pauses_ = 0;
  std::vector<Task> backlog_;
  std::unique_ptr<Cpu> cpu_;
  std::optional<Time> arrival_;
  std::list<Host> threads_;

  Time alarm_ = kNever;  // in true time
  Time rung_{};
  int rings_ = 0;  // at that same time
};

}  // namespace kvod::lab::simulate
