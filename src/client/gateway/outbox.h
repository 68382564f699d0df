#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

namespace kvod::gateway {

// A connection's messages, written one at a time. It is used on the connection's strand.
class Outbox : public std::enable_shared_from_this<Outbox> {
 public:
  virtual ~Outbox() = default;

  // Hangs up on a peer that goes on asking for more while it reads nothing.
  void send(std::string message) {
    total_ += message.size();
    backlog_ += message.size();
    if (backlog_ > kHopelessBytes) return hang_up();
    queue_.push_back(std::move(message));
    if (queue_.size() == 1) start_write(queue_.front());
  }

  std::uint64_t total_bytes() const { return total_; }
  std::size_t unwritten_bytes() const { return backlog_; }

 protected:
  // Starts writing all of `message`, with `on_written()` as the handler.
  virtual void start_write(const std::string& message) = 0;
  virtual void hang_up() = 0;

  auto on_written() {
    return [self = shared_from_this()](const auto& failure, std::size_t) {
      if (failure) return self->hang_up();
      self->backlog_ -= self->queue_.front().size();
      self->queue_.pop_front();
      if (!self->queue_.empty()) self->start_write(self->queue_.front());
    };
  }

 private:
  static constexpr std::size_t kHopelessBytes = std::size_t{16} << 20;

  std::deque<std::string> queue_;
  std::size_t backlog_ = 0;
  std::uint64_t total_ = 0;
};

}  // namespace kvod::gateway
