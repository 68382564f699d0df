#pragma once

#include <bitset>

#include "film/capture/feed/continuity.h"
#include "film/capture/feed/table_watch.h"
#include "film/media/ts/libav.h"

namespace kvod::capture {

// Passes a feed on as whole transport packets, each once. FFmpeg's demultiplexer keeps what it
// first learns of a PID, and holds the last pictures of one that falls silent. So the feed goes in
// stretches, each for a demultiplexer of its own, and one ends where a PMT changes a stream.
class Transport {
 public:
  // Only a change to a PID that `matters` ends a stretch.
  Transport(media::av::Source source, std::function<bool(int pid)> matters)
      : source_(std::move(source)), tables_(std::move(matters)) {}

  // Gives 0 when the source does, and at the end of a stretch.
  std::size_t read(std::span<std::uint8_t> out);
  // Call it after each 0. It says whether a stretch had ended. The next then begins with the feed's
  // new tables.
  bool resume();

  std::int64_t position() const { return position_; }  // how many bytes have been read
  Continuity& stream(int pid) { return streams_[pid]; }
  bool has_carried(int pid) const { return carried_.test(pid); }  // a payload, even if scrambled

 private:
  ByteView next_packet(ByteView& bytes);
  void pass(ByteView packet);

  media::av::Source source_;
  TableWatch tables_;
  std::map<int, Continuity> streams_;
  std::bitset<1 << 13> carried_;
  Bytes heard_;
  // Some senders put a time or parity between packets. Empty while the packets' places are unknown.
  std::optional<std::size_t> spacing_ = 0;
  Bytes ready_;
  std::size_t read_ = 0;  // of those bytes
  std::int64_t position_ = 0;
  bool is_silent_ = false;  // the source has given 0
  Bytes next_tables_;       // empty until the stretch ends
};

}  // namespace kvod::capture
