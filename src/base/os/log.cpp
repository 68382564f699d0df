#include "base/os/log.h"

#include <poll.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/os/spawn.h"

namespace kvod::os {
namespace {

constexpr std::size_t kMostQueuedBytes = 1 << 20;
constexpr std::size_t kLongestLine = 64 << 10;
constexpr std::chrono::milliseconds kPatienceAtExit{500};  // with a reader that takes nothing

// Nobody waits for it, since it may be stuck in a write. It takes no signal, so SIGPIPE is
// harmless.
template <typename Work>
void start_thread(const Work& work) {
  std::thread([work] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), "kvod-log");
    work();
  }).detach();
}

void write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (pollfd room{STDERR_FILENO, POLLOUT}; errno != EAGAIN || ::poll(&room, 1, -1) < 0) {
      return;
    }
  }
}

class Writer {
 public:
  // It is never destroyed, as its thread outlives `main`.
  static Writer& instance() {
    static Writer& writer = *new Writer;
    return writer;
  }

  void add(std::string text) {
    const std::lock_guard lock(mutex_);
    for (; queued_bytes_ > kMostQueuedBytes; queue_.pop_front()) {
      queued_bytes_ -= queue_.front().size();
    }
    queued_bytes_ += text.size();
    queue_.push_back(std::move(text));
    changed_.notify_all();
  }

 private:
  Writer() {
    start_thread([this] { run(); });
    std::atexit([] { instance().finish(); });
    std::at_quick_exit([] { instance().finish(); });
  }

  [[noreturn]] void run() {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return !queue_.empty(); });
      const std::string text = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= text.size();
      writing_ = true;
      lock.unlock();
      write_out(text);
      lock.lock();
      writing_ = false;
      ++written_;
      changed_.notify_all();
    }
  }

  void finish() {
    std::unique_lock lock(mutex_);
    for (bool progress = true; progress && (writing_ || !queue_.empty());) {
      progress = changed_.wait_for(lock, kPatienceAtExit,
                                   [this, before = written_] { return written_ != before; });
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> queue_;
  std::size_t queued_bytes_ = 0;
  std::uint64_t written_ = 0;
  bool writing_ = false;
};

void forward_lines(int from, const std::function<void(std::string)>& take) {
  std::array<char, 4096> bytes{};
  std::string lines;
  for (ssize_t count = 0; (count = ::read(from, bytes.data(), bytes.size())) > 0;) {
    lines.append(bytes.data(), count);
    for (std::size_t end = 0; (end = lines.find('\n')) != std::string::npos;) {
      take(lines.substr(0, end + 1));
      lines.erase(0, end + 1);
    }
    if (lines.size() > kLongestLine) take(std::exchange(lines, {}));
  }
}

}  // namespace

void log(std::string text) { Writer::instance().add(std::move(text)); }

int log_descriptor(const std::function<void(std::string)>& take) {
  static const Pipe& pipe = *[&] {
    const auto* made = new Pipe(make_pipe());
    start_thread([made, take] { forward_lines(made->read_end.get(), take); });
    return made;
  }();
  return pipe.write_end.get();
}

}  // namespace kvod::os
