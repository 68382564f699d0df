#include "base/io/loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>
#include <utility>

#include "base/core/prefetch.h"

namespace kvod::io {
namespace {

// Few enough that timers are not kept waiting behind busy sockets.
constexpr int kEventsPerPoll = 32;
constexpr Duration kLongestReading = std::chrono::milliseconds(25);

os::Descriptor make_event() {
  return os::Descriptor(os::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd"));
}

bool take_event(const os::Descriptor& event) {
  eventfd_t count = 0;
  return eventfd_read(event.get(), &count) == 0;
}

void add_to_epoll(const os::Descriptor& epoll, int fd) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
  os::checked(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
}

std::atomic<int> stop_event = -1;

void handle_stop_signals(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
}

}  // namespace

Loop::Loop(Duration nap)
    : nap_(nap),
      epoll_(os::checked(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")),
      wakeup_(make_event()) {
  add_to_epoll(epoll_, wakeup_.get());
}

Loop::~Loop() = default;

void Loop::run() {
  while (!stopping_.exchange(false)) turn();
}

void Loop::stop() {
  stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void Loop::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (posted_.empty()) eventfd_write(wakeup_.get(), 1);
  posted_.push_back(std::move(task));
}

// Sockets that wait get as much time as the rest of the last turn took. With a fixed number for
// each turn, slow turns would leave film unread, and the requests to send it again would keep them
// slow.
void Loop::turn() {
  for (Timer* timer : polled_) timer->set(timer->deadline_());
  const Time due = next_timer();
  std::optional<int> events = wait(Time());
  if (events == 0 && now() < due) {
    std::this_thread::sleep_until(woke_ + nap_);
    events = wait(due);
    woke_ = now();
  }
  if (!events) return;
  const bool is_behind = *events == kEventsPerPoll;
  const Time until = polled_at_ + rest_of_turn_;
  while (events == kEventsPerPoll && now() < until) events = wait(Time());
  const Time read_at = now();
  if (is_behind) {
    for (const Watch* watch : urgent_) watch->task_(now());
  }
  if (events) run_timers();
  rest_of_turn_ = std::min(now() - read_at, kLongestReading);
}

// How many events it handled, or none if it was interrupted. A process that wakes from a pause so
// reads its sockets before any timer can declare its peers dead.
std::optional<int> Loop::wait(Time until) {
  const Time start = now();
  const Duration left = until > start ? until - start : Duration(0);
  const timespec timeout{left.count() / std::nano::den, left.count() % std::nano::den};
  std::array<epoll_event, kEventsPerPoll> events;
  const int count = epoll_pwait2(epoll_.get(), events.data(), kEventsPerPoll,
                                 until == kNever ? nullptr : &timeout, nullptr);
  if (count < 0 && errno == EINTR) return std::nullopt;
  os::checked(count, "wait for events");
  behind_since_ = count < kEventsPerPoll ? kNever : std::min(behind_since_, start);
  polled_at_ = now();

  for (int i = 0; i < count; ++i) {
    const int fd = events[i].data.fd;
    if (fd == wakeup_.get()) {
      run_posted();
    } else if (watches_[fd] != nullptr) {
      const Task task = watches_[fd]->task_;  // a copy, since it may end its own watch
      task(now());
    }
  }
  return count;
}

void Loop::run_posted() {
  take_event(wakeup_);
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
  }
  for (const Task& task : tasks) task(now());
}

// Leaves the soonest timer at the top.
Time Loop::next_timer() {
  while (!timers_.empty()) {
    Entry& top = timers_.front();
    if (top.when == top.timer->when_) return top.when;
    top.when = top.timer->when_;
    sift(0);
  }
  return kNever;
}

// One that has fallen due since the sockets were polled waits a turn, as what it is waiting for may
// have come meanwhile. Bounded, so that one that keeps setting itself in the past cannot starve
// them.
void Loop::run_timers() {
  for (std::size_t left = 2 * timers_.size(); left > 0 && next_timer() <= polled_at_; --left) {
    Timer* timer = timers_.front().timer;
    timer->set(kNever);
    if (!timers_.empty()) prefetch(timers_.front().timer, sizeof(Timer));
    timer->task_(now());
  }
}

void Loop::place(Entry entry, std::size_t index) {
  timers_[index] = entry;
  places_[entry.number] = index;
}

std::uint32_t Loop::take_number() {
  if (free_numbers_.empty()) {
    places_.emplace_back();
    return places_.size() - 1;
  }
  const std::uint32_t number = free_numbers_.back();
  free_numbers_.pop_back();
  return number;
}

void Loop::sift(std::size_t index) {
  const Entry entry = timers_[index];
  while (index > 0 && entry.when < timers_[(index - 1) / 2].when) {
    place(timers_[(index - 1) / 2], index);
    index = (index - 1) / 2;
  }
  for (std::size_t child = 2 * index + 1; child < timers_.size(); child = 2 * index + 1) {
    if (child + 1 < timers_.size() && timers_[child + 1].when < timers_[child].when) ++child;
    if (entry.when <= timers_[child].when) break;
    place(timers_[child], index);
    index = child;
  }
  place(entry, index);
}

Timer::~Timer() {
  set(kNever);
  if (deadline_) std::erase(loop_.polled_, this);
}

void Timer::set(Time when) {
  const Time before = std::exchange(when_, when);
  if (when == before || (when > before && when != kNever)) return;
  std::vector<Loop::Entry>& heap = loop_.timers_;
  const std::size_t index = before == kNever ? heap.size() : loop_.places_[number_];
  if (before == kNever) {
    number_ = loop_.take_number();
    heap.push_back({when, this, number_});
  } else if (when == kNever) {
    loop_.free_numbers_.push_back(number_);
    loop_.place(heap.back(), index);
    heap.pop_back();
  } else {
    heap[index].when = std::min(heap[index].when, when);
  }
  if (index < heap.size()) loop_.sift(index);
}

void Timer::follow(std::function<Time()> deadline) {
  if (!deadline_) loop_.polled_.push_back(this);
  deadline_ = std::move(deadline);
}

Watch::Watch(Loop& loop, int fd, Task task) : loop_(loop), fd_(fd), task_(std::move(task)) {
  add_to_epoll(loop_.epoll_, fd);
  loop_.watches_.resize(std::max<std::size_t>(loop_.watches_.size(), fd + 1));
  loop_.watches_[fd] = this;
}

Watch::~Watch() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, fd_, nullptr);
  loop_.watches_[fd_] = nullptr;
  std::erase(loop_.urgent_, this);
}

StopSignals::StopSignals(Loop& loop, Task task)
    : event_(make_event()), watch_(loop, event_.get(), [this, task = std::move(task)](Time now) {
        if (take_event(event_)) task(now);
      }) {
  stop_event = event_.get();
  handle_stop_signals([](int) { eventfd_write(stop_event, 1); });
}

StopSignals::~StopSignals() { handle_stop_signals(SIG_DFL); }

}  // namespace kvod::io
