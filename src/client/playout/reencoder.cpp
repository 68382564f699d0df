#include "client/playout/reencoder.h"

#include "client/playout/raw_picture.h"

namespace kvod::playout {

namespace av = media::av;
namespace {

av::Owned<AVCodecContext> open_encoder(const AVFrame& like, AVRational frame_rate,
                                       std::size_t block_frames, std::size_t block_bytes) {
  av::Owned<AVCodecContext> encoder(
      avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  encoder->pix_fmt = static_cast<AVPixelFormat>(like.format);
  encoder->width = like.width;
  encoder->height = like.height;
  encoder->sample_aspect_ratio = like.sample_aspect_ratio;
  encoder->color_range = like.color_range;
  encoder->color_primaries = like.color_primaries;
  encoder->color_trc = like.color_trc;
  encoder->colorspace = like.colorspace;
  encoder->framerate = frame_rate;
  encoder->time_base = av_inv_q(frame_rate);
  encoder->rc_buffer_size = static_cast<int>(8 * block_bytes);
  encoder->rc_max_rate =
      av_rescale(encoder->rc_buffer_size, frame_rate.num, frame_rate.den * block_frames);
  encoder->thread_count = 1;
  av::Options options{{"preset", "superfast"}, {"tune", "zerolatency"}, {"crf", "18"}};
  av::check(avcodec_open2(encoder.get(), nullptr, options.get()), "open the H.264 encoder");
  return encoder;
}

}  // namespace

Reencoder::Reencoder(const Cadence& cadence, std::span<const media::ts::Frame> block)
    : frame_rate_{cadence.rate_num, cadence.rate_den},
      count_(block.size()),
      undecoded_(block),
      decoder_(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264))) {
  av::check(avcodec_open2(decoder_.get(), nullptr, nullptr), "open the H.264 decoder");
}

Bytes Reencoder::convert(std::size_t place, std::int64_t number) {
  while (decoded_ < place) decode_next();
  return to_raw_picture(*decode_next(), frame_rate_, number);
}

std::vector<Bytes> Reencoder::compress_from(std::size_t place, std::size_t block_bytes) {
  while (decoded_ < place) decode_next();
  std::vector<Bytes> pictures;
  av::Owned<AVCodecContext> encoder;
  const av::Owned<AVPacket> packet(av_packet_alloc());
  while (decoded_ < count_) {
    const av::Owned<AVFrame> frame = decode_next();
    if (!encoder) encoder = open_encoder(*frame, frame_rate_, count_, block_bytes);
    frame->pts = std::ssize(pictures);
    frame->pict_type = AV_PICTURE_TYPE_NONE;  // or the encoder would copy the block's choice
    av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode a picture");
    av::check(avcodec_receive_packet(encoder.get(), packet.get()), "encode a picture");
    pictures.push_back(av::to_bytes(*packet));
  }
  return pictures;
}

av::Owned<AVFrame> Reencoder::decode_next() {
  av::Owned<AVFrame> frame(av_frame_alloc());
  int result = 0;
  while ((result = avcodec_receive_frame(decoder_.get(), frame.get())) == AVERROR(EAGAIN)) {
    av::Owned<AVPacket> packet;
    if (!undecoded_.empty()) {
      packet = av::to_packet(undecoded_.front().picture);
      undecoded_ = undecoded_.subspan(1);
    }
    av::check(avcodec_send_packet(decoder_.get(), packet.get()), "decode a picture");
  }
  av::check(result, "decode a picture");
  ++decoded_;
  return frame;
}

}  // namespace kvod::playout
