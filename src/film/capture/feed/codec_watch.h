#pragma once

#include <map>

#include "base/core/bytes.h"
#include "film/media/ts/libav.h"

namespace kvod::capture {

// FFmpeg's demultiplexer keeps the first codec that it learns for a PID. So this passes a feed on
// in stretches, each for a demultiplexer of its own, and ends one where a PMT changes a codec.
class CodecWatch {
 public:
  // Only a change to a PID that `matters` ends a stretch.
  CodecWatch(media::av::Source source, std::function<bool(int pid)> matters)
      : source_(std::move(source)), matters_(std::move(matters)) {}

  // Gives 0 when the source does, and at the end of a stretch.
  std::size_t read(std::span<std::uint8_t> out);
  // Whether a stretch had ended. The next then begins with the feed's new tables.
  bool begin_next_stretch();

 private:
  struct Table {
    Bytes packets;
    Bytes section;
  };

  void inspect(ByteView packet);
  bool changes_a_codec(ByteView section);

  media::av::Source source_;
  std::function<bool(int)> matters_;
  Bytes held_;
  std::size_t inspected_ = 0;  // of those bytes
  Bytes pat_;
  std::map<int, Table> unfinished_;  // by PID, like the next
  std::map<int, Bytes> codecs_;
  Bytes next_tables_;  // empty until the stretch ends
};

}  // namespace kvod::capture
