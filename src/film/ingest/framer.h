#pragma once

#include <deque>

#include "film/media/ts/demuxer.h"

namespace kvod::ingest {

// Gives each picture the sound that begins while it is shown. Sound from before the first picture
// or after the last is left out.
class Framer {
 public:
  struct TimedFrame {
    media::ts::Ticks pts = 0;
    bool reordered = false;
    media::ts::Frame frame;
  };

  Framer(media::av::Source source, std::size_t audio_tracks, Seconds frame_time);

  std::optional<TimedFrame> next();  // empty at the end

 private:
  bool first_is_complete() const;
  void read_unit();

  media::ts::Demuxer demuxer_;
  media::ts::Ticks frame_time_;
  bool ended_ = false;
  std::deque<media::ts::Unit> pictures_;
  std::vector<std::deque<media::ts::Unit>> sounds_;
};

}  // namespace kvod::ingest
