#pragma once

#include <deque>

#include "film/ingest/write/converter.h"

namespace kvod::ingest {

// The samples of one audio track as the AAC encoder takes them, from the film's start to the
// track's end without a break.
class Mixer {
 public:
  Mixer(const SoundTrack& track, int channels);

  av::Owned<AVFrame> next();  // null at the end

 private:
  struct Feed {
    Converter converter;
    std::vector<std::pair<int, int>> planes;  // of its frames, and of the gathered frame
    av::Owned<AVFrame> coming;

    void copy_to(AVFrame& frame);
  };

  av::Owned<AVFrame> gather();

  AVChannelLayout layout_{};  // of a gathered frame
  std::deque<Feed> feeds_;
  std::optional<Filter> fold_;  // from the speakers that are routed to, to the encoder's
  std::int64_t end_ = 0;        // of what has been gathered, in samples
  bool ended_ = false;
};

}  // namespace kvod::ingest
