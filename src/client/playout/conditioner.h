#pragma once

#include <map>
#include <optional>
#include <utility>

#include "film/media/ts/frame.h"
#include "film/media/ts/packet.h"

namespace kvod::playout {

// Keeps a muxer's output within ETSI TR 101 290 where pictures are few, and across a change of
// muxer: it adds clock references and tables, and numbers every packet afresh.
class Conditioner {
 public:
  static constexpr Seconds kLongestStep = 0.04;  // between calls of `mark`

  void add(ByteView packets);
  // The next picture would be shown at `clock`.
  void mark(Seconds clock);
  // The next clock reference does not follow from the last.
  void break_clock();
  // Closes the last picture's packet, which has no length. A key frame must come next.
  void end_sequence(VideoCodec codec);

  Bytes take() { return std::exchange(written_, {}); }

 private:
  using Pid = media::ts::Pid;

  void write(ByteView packet);

  Bytes written_;
  std::map<Pid, std::uint8_t> counters_;
  Bytes tables_;  // as they last came before a picture
  Pid clock_pid_ = 0;
  std::optional<media::ts::Ticks> reference_;
  media::ts::Ticks tables_at_ = 0;
  bool broken_ = false;
};

}  // namespace kvod::playout
