#pragma once

#include "film/media/ts/frame.h"
#include "film/media/ts/libav.h"

namespace kvod::playout {

// Makes one block's pictures fit to be played from the middle. It decodes only as far as it must.
class Reencoder {
 public:
  // It keeps the span.
  Reencoder(const Cadence& cadence, std::span<const media::ts::Frame> block);

  // The picture that is shown at `place`, which must be later than the last one asked for.
  // For `number`, see to_raw_picture.
  Bytes convert(std::size_t place, std::int64_t number);
  // All from `place` on, as a group of their own in the order of showing. They are close and not
  // exact, but take about the bit rate of the block, which is `block_bytes` long.
  std::vector<Bytes> compress_from(std::size_t place, std::size_t block_bytes);

 private:
  media::av::Owned<AVFrame> decode_next();

  AVRational frame_rate_;
  std::size_t count_;
  std::span<const media::ts::Frame> undecoded_;
  media::av::Owned<AVCodecContext> decoder_;
  std::size_t decoded_ = 0;
};

}  // namespace kvod::playout
