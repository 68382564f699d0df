#pragma once

#include <deque>
#include <optional>

#include "base/core/bytes.h"

namespace kvod::capture {

// What a stream has lost of one PES packet.
enum class Loss : std::uint8_t { kNone, kBefore, kWithin };

// Follows the continuity counter of one PID that carries PES packets, which are called units here.
// A position counts the bytes that have been passed on, of all PIDs.
class Continuity {
 public:
  static constexpr int kCounters = 16;
  static constexpr std::size_t kRemembered = 256;  // packets, and losses

  // Adds the transport packet to `out`, which begins at the position `origin`, unless it is a copy.
  void pass(ByteView packet, std::int64_t origin, Bytes& out);
  // Adds the packets that are held because they may be copies, unless the last such were.
  void release(std::int64_t origin, Bytes& out);
  // The demultiplexer has given up the unit that it had begun. If more of that unit comes, all of
  // it is passed again.
  void note_flush() { was_flushed_ = true; }

  // Of the unit that began at this position. Ask in order, since earlier losses are forgotten.
  Loss loss_at(std::int64_t position);
  // A unit's last transport packet is nearly always stuffed, and no other is.
  bool may_be_unfinished(std::int64_t position) const;
  std::int64_t clear_packets() const { return clear_packets_; }  // that are not scrambled

 private:
  void weigh_a_repeat(ByteView packet, int surplus);
  void admit(ByteView packet, std::int64_t position, Bytes& out);

  std::vector<Bytes> doubtful_;
  bool were_copies_ = false;
  int stray_filler_ = 0;  // packets, since one broke the count straight after data
  std::optional<int> counter_;
  std::deque<std::size_t> latest_;  // the hash of each packet
  Bytes unit_;
  std::int64_t unit_position_ = -1;
  bool was_flushed_ = false;         // since the last packet
  std::deque<std::int64_t> losses_;  // the position of each unit in or after which one began
  std::int64_t clear_packets_ = 0;
};

}  // namespace kvod::capture
