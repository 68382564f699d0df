#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/core/time.h"
#include "base/os/descriptor.h"

namespace kvod::io {

using Task = std::function<void(Time now)>;

class Timer;
class Watch;

// The one thread that owns a process's logic. Only `post` and `stop` may be called from others.
// A process may run several loops, each on its own thread.
class Loop {
 public:
  // Sleeping and being woken costs more than a small datagram does, to the sender too. So a loop
  // that has caught up lets work gather for a `nap`, and its timers may be that late.
  static constexpr Duration kShortNap = std::chrono::milliseconds(1);
  explicit Loop(Duration nap = kShortNap);
  ~Loop();

  void set_nap(Duration nap) { nap_ = nap; }

  static Time now() { return std::chrono::steady_clock::now(); }

  // Until `stop`. It can be run again afterwards. A task's exception comes out here.
  void run();
  void stop();
  // Since when every poll has left descriptors waiting, or kNever.
  Time behind_since() const { return behind_since_; }
  void post(Task task);
  // `post` as a value, for libraries that cannot depend on this one.
  std::function<void(Task)> poster() {
    return [this](Task task) { post(std::move(task)); };
  }

 private:
  friend class Timer;
  friend class Watch;

  // `when` may be sooner than the timer's: one that is put off is moved only when it comes to the
  // top, and most are put off again before that.
  struct Entry {
    Time when;
    Timer* timer;
    std::uint32_t number;
  };

  void turn();
  Time next_timer();
  std::optional<int> wait(Time until);
  void run_posted();
  void run_timers();
  void place(Entry entry, std::size_t index);
  std::uint32_t take_number();
  void sift(std::size_t index);

  Duration nap_;
  os::Descriptor epoll_;
  os::Descriptor wakeup_;
  Time woke_;
  Time polled_at_;
  Time behind_since_ = kNever;
  Duration rest_of_turn_{};  // what the urgent watches and the timers last took
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  std::vector<Task> posted_;   // under mutex_
  std::vector<Entry> timers_;  // a heap, soonest first
  // Where each timer is in the heap, by its number. Kept in the timers, every step of a sift would
  // miss the cache.
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> free_numbers_;
  std::vector<Watch*> watches_;  // by descriptor
  std::vector<Watch*> urgent_;
  std::vector<Timer*> polled_;
};

// Calls `task` once for each `set`. Cheap enough to give one to each of many thousand boxes.
class Timer {
 public:
  Timer(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}
  Timer(const Timer&) = delete;
  ~Timer();

  void set(Time when);  // replaces the last; kNever cancels
  Time when() const { return when_; }

  // From now on the loop sets it to `deadline()` each time before it sleeps.
  void follow(std::function<Time()> deadline);

 private:
  friend class Loop;

  Loop& loop_;
  Task task_;
  std::function<Time()> deadline_;
  Time when_ = kNever;
  std::uint32_t number_ = 0;  // among those in the loop's heap, unless `when_` is kNever
};

// Calls `task` while `fd` is readable, and now and then when it is not. It must go before `fd` is
// closed.
class Watch {
 public:
  Watch(Loop& loop, int fd, Task task);
  Watch(const Watch&) = delete;
  ~Watch();

  // It is called in every turn, however many other descriptors wait. Its task must not end it.
  void make_urgent() { loop_.urgent_.push_back(this); }

 private:
  friend class Loop;

  Loop& loop_;
  int fd_;
  Task task_;
};

// Calls `task` on the loop at SIGINT or SIGTERM, for as long as it lives. One at a time.
class StopSignals {
 public:
  StopSignals(Loop& loop, Task task);
  ~StopSignals();

 private:
  os::Descriptor event_;
  Watch watch_;
};

}  // namespace kvod::io
