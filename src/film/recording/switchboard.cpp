#include "film/recording/switchboard.h"

#include "film/recording/panel.h"
#include "film/recording/remote_log.h"

namespace kvod::recording {

Switchboard::~Switchboard() {
  for (Line& line : lines_) line.thread.request_stop();
}

void Switchboard::send(std::vector<Call> calls) {
  const std::scoped_lock lock(mutex_);
  for (Call& call : calls) {
    const auto free = std::ranges::find_if(lines_, [&](const Line& line) {
      return line.server == call.server && line.address == call.address && !line.call;
    });
    Line& line = free != lines_.end() ? *free : lines_.emplace_back(call.server, call.address);
    line.call = std::move(call);
    if (!line.thread.joinable()) {
      line.thread = std::jthread(std::bind_front(&Switchboard::serve, this, std::ref(line)));
    }
    line.called.notify_one();
  }
}

std::vector<Answer> Switchboard::await(Time until, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  answered_.wait_until(lock, stop, until, [this] { return !answers_.empty(); });
  return std::exchange(answers_, {});
}

void Switchboard::see_through(Panel& panel) {
  const auto now = std::chrono::steady_clock::now;
  for (send(panel.advance(now())); panel.is_busy(); send(panel.advance(now()))) {
    for (const Answer& answer : await(panel.deadline())) panel.hear(now(), answer);
  }
}

void Switchboard::serve(Line& line, const std::stop_token& stop) {
  RemoteLog log(line.server, line.address, keys_, kVotersPatience);
  std::unique_lock lock(mutex_);
  while (line.called.wait(lock, stop, [&] { return line.call.has_value(); }) &&
         !stop.stop_requested()) {
    const Call call = *line.call;
    lock.unlock();
    std::optional<Reply> reply = log.ask(call.title, *call.request);
    lock.lock();
    line.call.reset();
    answers_.push_back({call.number, std::move(reply), log.why_unanswered()});
    answered_.notify_one();
  }
}

}  // namespace kvod::recording
