#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "film/recording/call.h"
#include "protocol/auth/keys.h"

namespace kvod::recording {

class Panel;

// Makes calls to servers' logs, each on a line that is free, so that none waits for another. A line
// is a connection and its thread. For one thread.
class Switchboard {
 public:
  explicit Switchboard(const auth::Keys& keys) : keys_(keys) {}
  ~Switchboard();

  void send(std::vector<Call> calls);
  // Blocks until there is an answer, that time, or a request to stop.
  std::vector<Answer> await(Time until, const std::stop_token& stop = {});
  // Blocks until the panel's question is over.
  void see_through(Panel& panel);

 private:
  struct Line {
    ServerId server{};
    Address address;
    std::optional<Call> call;
    std::condition_variable_any called;
    std::jthread thread;  // last, so that it ends first
  };

  void serve(Line& line, const std::stop_token& stop);

  const auth::Keys keys_;
  std::mutex mutex_;  // guards the answers, and each line's call
  std::condition_variable_any answered_;
  std::vector<Answer> answers_;
  std::list<Line> lines_;  // last, so that they end first
};

}  // namespace kvod::recording
