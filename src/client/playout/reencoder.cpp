#include "client/playout/reencoder.h"

#include "client/playout/raw_picture.h"

namespace kvod::playout {

namespace av = media::av;
namespace {

// One thread keeps up with H.264 in HD, but not with HEVC in 4K.
int threads_for(VideoCodec codec) { return codec == VideoCodec::kHevc ? 4 : 1; }

av::Owned<AVCodecContext> open_encoder(VideoCodec codec, const AVFrame& like, AVRational frame_rate,
                                       std::size_t block_frames, std::size_t block_bytes) {
  av::Owned<AVCodecContext> encoder = media::ts::make_encoder(codec);
  encoder->pix_fmt = static_cast<AVPixelFormat>(like.format);
  encoder->width = like.width;
  encoder->height = like.height;
  encoder->sample_aspect_ratio = like.sample_aspect_ratio;
  encoder->color_range = like.color_range;
  encoder->color_primaries = like.color_primaries;
  encoder->color_trc = like.color_trc;
  encoder->colorspace = like.colorspace;
  encoder->chroma_sample_location = like.chroma_location;
  encoder->framerate = frame_rate;
  encoder->time_base = av_inv_q(frame_rate);
  encoder->rc_buffer_size = static_cast<int>(8 * block_bytes);
  encoder->rc_max_rate =
      av_rescale(encoder->rc_buffer_size, frame_rate.num, frame_rate.den * block_frames);
  encoder->thread_count = threads_for(codec);
  const char* preset = codec == VideoCodec::kHevc ? "ultrafast" : "superfast";
  // x265 would otherwise work on several pictures at once, and so hold some back.
  media::ts::open_encoder(*encoder, {{"preset", preset}, {"tune", "zerolatency"}, {"crf", "18"}},
                          codec == VideoCodec::kHevc ? "frame-threads=1" : "bframes=0");
  return encoder;
}

}  // namespace

Reencoder::Reencoder(const Cadence& cadence, VideoCodec codec,
                     std::span<const media::ts::Frame> block)
    : codec_(codec),
      frame_rate_{cadence.rate_num, cadence.rate_den},
      count_(block.size()),
      undecoded_(block),
      decoder_(avcodec_alloc_context3(avcodec_find_decoder(media::ts::codec_id_of(codec)))) {
  if (codec == VideoCodec::kHevc && !block.empty()) {
    light_levels_ = media::ts::LightLevels::of(block[0].picture);
  }
  decoder_->thread_count = threads_for(codec);
  av::check(avcodec_open2(decoder_.get(), nullptr, nullptr), "open a decoder");
}

Bytes Reencoder::convert(std::size_t place, std::int64_t number) {
  while (decoded_ < place) decode_next();
  if (codec_ == VideoCodec::kH264) return to_raw_picture(*decode_next(), frame_rate_, number);
  return with_light_levels(to_raw_hevc_picture(*decode_next(), frame_rate_));
}

Bytes Reencoder::with_light_levels(Bytes picture) const {
  if (codec_ == VideoCodec::kHevc) light_levels_.put_on(picture);
  return picture;
}

std::vector<Bytes> Reencoder::compress_from(std::size_t place, std::size_t block_bytes) {
  while (decoded_ < place) decode_next();
  std::vector<Bytes> pictures;
  av::Owned<AVCodecContext> encoder;
  const av::Owned<AVPacket> packet(av_packet_alloc());
  while (decoded_ < count_) {
    const av::Owned<AVFrame> frame = decode_next();
    if (!encoder) encoder = open_encoder(codec_, *frame, frame_rate_, count_, block_bytes);
    frame->pts = std::ssize(pictures);
    frame->pict_type = AV_PICTURE_TYPE_NONE;  // or the encoder would copy the block's choice
    av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode a picture");
    av::check(avcodec_receive_packet(encoder.get(), packet.get()), "encode a picture");
    pictures.push_back(with_light_levels(av::to_bytes(*packet)));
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
