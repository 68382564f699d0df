#include "client/playout/reencoder.h"

#include "client/playout/raw_picture.h"

namespace kvod::playout {

namespace av = media::av;

Reencoder::Reencoder(const Timeline& timeline, Splice splice)
    : frame_rate_{timeline.rate_num, timeline.rate_den},
      splice_(splice),
      decoder_(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264))) {
  av::check(avcodec_open2(decoder_.get(), nullptr, nullptr), "open the H.264 decoder");
}

void Reencoder::skip(ByteView picture) { decode(picture); }

Bytes Reencoder::convert(ByteView picture) {
  const av::Owned<AVFrame> frame = decode(picture);
  if (splice_ == Splice::kLossless) return to_raw_picture(*frame, frame_rate_, converted_++);
  if (!encoder_) open_encoder(*frame);
  frame->pts = converted_++;
  frame->pict_type = AV_PICTURE_TYPE_NONE;
  const av::Owned<AVPacket> packet(av_packet_alloc());
  av::check(avcodec_send_frame(encoder_.get(), frame.get()), "encode a picture");
  av::check(avcodec_receive_packet(encoder_.get(), packet.get()), "encode a picture");
  return av::to_bytes(*packet);
}

// Ingest admits no stream that makes a decoder hold pictures back.
av::Owned<AVFrame> Reencoder::decode(ByteView picture) {
  av::Owned<AVFrame> frame(av_frame_alloc());
  av::check(avcodec_send_packet(decoder_.get(), av::to_packet(picture).get()), "decode a picture");
  av::check(avcodec_receive_frame(decoder_.get(), frame.get()), "decode a picture");
  return frame;
}

void Reencoder::open_encoder(const AVFrame& first) {
  encoder_.reset(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  encoder_->width = first.width;
  encoder_->height = first.height;
  encoder_->pix_fmt = static_cast<AVPixelFormat>(first.format);
  encoder_->sample_aspect_ratio = first.sample_aspect_ratio;
  encoder_->color_range = first.color_range;
  encoder_->color_primaries = first.color_primaries;
  encoder_->color_trc = first.color_trc;
  encoder_->colorspace = first.colorspace;
  encoder_->framerate = frame_rate_;
  encoder_->time_base = av_inv_q(frame_rate_);
  av::Options options{
      {"preset", "superfast"}, {"tune", "zerolatency"}, {"threads", "4"}, {"crf", "20"}};
  av::check(avcodec_open2(encoder_.get(), nullptr, options.get()), "open the H.264 encoder");
}

}  // namespace kvod::playout
