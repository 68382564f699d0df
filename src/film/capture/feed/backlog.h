#pragma once

#include <deque>

#include "film/capture/feed/reader.h"

namespace kvod::capture {

// Packets that wait to be recorded. While the servers or the store are away they pile up, and past
// this limit the oldest go: it is seven minutes at 10 Mbit/s.
class Backlog {
 public:
  static constexpr std::size_t kMostBytes = 512 << 20;

  void push(FeedPacket packet) {
    bytes_ += cost_of(packet);
    packets_.push_back(std::move(packet));
    while (bytes_ > kMostBytes) pop();
  }
  FeedPacket pop() {
    FeedPacket oldest = std::move(packets_.front());
    packets_.pop_front();
    bytes_ -= cost_of(oldest);
    return oldest;
  }

  bool empty() const { return packets_.empty(); }
  const std::deque<FeedPacket>& packets() const { return packets_; }

 private:
  static std::size_t cost_of(const FeedPacket& packet) {
    constexpr std::size_t kBookkeeping = 512;
    return kBookkeeping + (packet.coded ? packet.coded->size : 0);
  }

  std::deque<FeedPacket> packets_;
  std::size_t bytes_ = 0;
};

}  // namespace kvod::capture
