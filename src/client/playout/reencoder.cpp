#include "client/playout/reencoder.h"

#include "client/playout/raw_picture.h"

namespace kvod::playout {

namespace av = media::av;

Reencoder::Reencoder(const Timeline& timeline)
    : frame_rate_{timeline.rate_num, timeline.rate_den},
      decoder_(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264))) {
  av::check(avcodec_open2(decoder_.get(), nullptr, nullptr), "open the H.264 decoder");
}

void Reencoder::skip(ByteView picture) { decode(picture); }

Bytes Reencoder::convert(ByteView picture) {
  return to_raw_picture(*decode(picture), frame_rate_, converted_++);
}

// Ingest admits no stream that makes a decoder hold pictures back.
av::Owned<AVFrame> Reencoder::decode(ByteView picture) {
  av::Owned<AVFrame> frame(av_frame_alloc());
  av::check(avcodec_send_packet(decoder_.get(), av::to_packet(picture).get()), "decode a picture");
  av::check(avcodec_receive_frame(decoder_.get(), frame.get()), "decode a picture");
  return frame;
}

}  // namespace kvod::playout
