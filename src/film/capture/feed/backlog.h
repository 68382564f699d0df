#pragma once

#include <deque>

#include "film/capture/feed/reader.h"

namespace kvod::capture {

// Packets that wait to be recorded. While the servers or the store are away they pile up, to a
// limit that is seven minutes at 10 Mbit/s. Then it takes none until there is some room again, so
// that what is lost is one dropout of the feed.
class Backlog {
 public:
  static constexpr std::size_t kMostBytes = 512 << 20;

  Backlog() = default;
  explicit Backlog(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  void push(FeedPacket packet) {
    if (bytes_ > most_bytes_) intake_ = Intake::kShut;
    if (intake_ == Intake::kShut) {
      if (bytes_ > most_bytes_ - most_bytes_ / 16) return;
      intake_ = Intake::kReopened;
    }
    if (intake_ == Intake::kReopened && packet.coded && !packet.sound_track) {
      packet.begins_afresh = true;
      intake_ = Intake::kOpen;
    }
    bytes_ += cost_of(packet);
    packets_.push_back(std::move(packet));
  }
  FeedPacket pop() {
    FeedPacket oldest = std::move(packets_.front());
    packets_.pop_front();
    bytes_ -= cost_of(oldest);
    return oldest;
  }
  void shift_dates(Date::duration by) {
    for (FeedPacket& packet : packets_) {
      packet.arrival += by;
      packet.reception.listening_since += by;
    }
  }

  bool empty() const { return packets_.empty(); }
  const std::deque<FeedPacket>& packets() const { return packets_; }

 private:
  enum class Intake : std::uint8_t { kOpen, kShut, kReopened };

  static std::size_t cost_of(const FeedPacket& packet) {
    constexpr std::size_t kBookkeeping = 512;
    return kBookkeeping + (packet.coded ? packet.coded->size : 0);
  }

  std::deque<FeedPacket> packets_;
  std::size_t bytes_ = 0;
  std::size_t most_bytes_ = kMostBytes;
  Intake intake_ = Intake::kOpen;
};

}  // namespace kvod::capture
