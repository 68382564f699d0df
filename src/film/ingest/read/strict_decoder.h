#pragma once

#include <vector>

#include "film/media/ts/libav.h"

namespace kvod::ingest {

// Unlike a Decoder it forgives nothing: a frame with any damage does not come out.
class StrictDecoder {
 public:
  using Frames = std::vector<media::av::Owned<AVFrame>>;

  explicit StrictDecoder(AVCodecID codec)
      : codec_(avcodec_alloc_context3(avcodec_find_decoder(codec))) {
    if (codec == AV_CODEC_ID_MJPEG) codec_->err_recognition |= AV_EF_EXPLODE;  // it flags nothing
    media::av::check(avcodec_open2(codec_.get(), nullptr, nullptr), "open a decoder");
  }

  // Whatever is ready after these bytes. The frame that they make has this `pts`.
  Frames decode(ByteView bytes, std::int64_t pts) {
    const media::av::Owned<AVPacket> packet = media::av::to_packet(bytes);
    packet->pts = pts;
    return send(packet.get());
  }
  Frames drain() { return send(nullptr); }

 private:
  Frames send(const AVPacket* packet) {
    Frames frames;
    if (avcodec_send_packet(codec_.get(), packet) < 0) return frames;
    while (true) {
      media::av::Owned<AVFrame> frame(av_frame_alloc());
      if (avcodec_receive_frame(codec_.get(), frame.get()) < 0) return frames;
      if (frame->decode_error_flags == 0) frames.push_back(std::move(frame));
    }
  }

  media::av::Owned<AVCodecContext> codec_;
};

}  // namespace kvod::ingest
