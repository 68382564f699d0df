#include "base/io/joiner.h"

namespace kvod::io {

Joiner::Joiner()
    : thread_([this] {
        pthread_setname_np(pthread_self(), "kvod-join");
        loop_.run();
      }) {}

Joiner::~Joiner() { loop_.stop(); }

std::shared_ptr<Socket> Joiner::join(Socket socket, std::function<void(const Socket&)> join) {
  const auto owner = std::make_shared<Socket>(std::move(socket));
  std::shared_ptr<Socket> lent(owner.get(), [this, last = owner](Socket*) mutable {
    loop_.post([closed_there = std::move(last)](Time) {});
  });
  ++waiting_;
  loop_.post([this, asked_at = Loop::now(), owner, wanted = std::weak_ptr(lent),
              join = std::move(join)](Time) {
    reached_ = asked_at;
    if (!wanted.expired()) join(*owner);
    --waiting_;
  });
  return lent;
}

}  // namespace kvod::io
