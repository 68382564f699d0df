#include "client/playout/filler.h"

#include <array>
#include <map>
#include <mutex>

#include "film/media/ts/muxer.h"
#include "film/media/ts/slate.h"

namespace kvod::playout {
namespace {

namespace av = media::av;
namespace ts = media::ts;

// The encoder gives bare frames, and FFmpeg's ADTS muxer puts the header on them.
Bytes with_adts_header(const AVCodecContext& encoder, AVPacket& packet) {
  Bytes adts;
  const av::Owned<AVIOContext> io = av::write_to(adts);
  const av::Owned<AVFormatContext> format = av::make_output("adts", *io);
  avcodec_parameters_from_context(avformat_new_stream(format.get(), nullptr)->codecpar, &encoder);
  av::check(avformat_write_header(format.get(), nullptr), "wrap silence");
  av::check(av_write_frame(format.get(), &packet), "wrap silence");
  avio_flush(io.get());
  return adts;
}

Bytes encode_silence(ts::SoundFormat format) {
  const av::Owned<AVCodecContext> encoder(
      avcodec_alloc_context3(avcodec_find_encoder(ts::codec_id_of(format.codec))));
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = format.sample_rate;
  encoder->flags |= AV_CODEC_FLAG_BITEXACT;  // or the frame carries the encoder's name
  av_channel_layout_default(&encoder->ch_layout, format.channels);
  av::check(avcodec_open2(encoder.get(), nullptr, nullptr), "open an encoder of silence");

  const av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = encoder->sample_fmt;
  frame->ch_layout = encoder->ch_layout;
  frame->nb_samples = format.samples();
  frame->pts = 0;
  av::check(av_frame_get_buffer(frame.get(), 0), "make silence");
  av_samples_set_silence(frame->data, 0, frame->nb_samples, format.channels, encoder->sample_fmt);

  const av::Owned<AVPacket> packet(av_packet_alloc());
  av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode silence");
  av::check(avcodec_send_frame(encoder.get(), nullptr), "encode silence");
  av::check(avcodec_receive_packet(encoder.get(), packet.get()), "encode silence");
  return format.codec == AudioCodec::kAac ? with_adts_header(*encoder, *packet)
                                          : av::to_bytes(*packet);
}

// Neighboring key frames of H.264 must differ in their idr_pic_id, which x264 alternates.
std::array<Bytes, 2> encode_slate(const VideoTraits& like, const PictureShape& shape) {
  const av::Owned<AVCodecContext> encoder = ts::make_encoder(like.codec);
  const av::Owned<AVFrame> frame = ts::draw_slate(shape.width, shape.height, like);
  encoder->pix_fmt = static_cast<AVPixelFormat>(frame->format);
  if (like.range != DynamicRange::kSdr) {
    encoder->color_primaries = AVCOL_PRI_BT2020;
    encoder->colorspace = AVCOL_SPC_BT2020_NCL;
    encoder->color_trc =
        like.range == DynamicRange::kPq ? AVCOL_TRC_SMPTE2084 : AVCOL_TRC_ARIB_STD_B67;
  }
  encoder->width = shape.width;
  encoder->height = shape.height;
  encoder->sample_aspect_ratio = {shape.pixel_aspect.first, shape.pixel_aspect.second};
  encoder->time_base = {1, 25};
  encoder->thread_count = 1;
  // A gateway's thread waits for this, and x265 takes seconds over 4K unless it searches little.
  const bool hevc = like.codec == VideoCodec::kHevc;
  const char* for_hevc =
      std::min(shape.width, shape.height) >= 64 ? "qp=24:rd=1:ctu=64:min-cu-size=32" : "qp=24";
  ts::open_encoder(*encoder, {{"preset", hevc ? "ultrafast" : "veryfast"}, {"tune", "zerolatency"}},
                   hevc ? for_hevc : "keyint=1");

  const av::Owned<AVPacket> packet(av_packet_alloc());
  const auto encode = [&](int number) {
    frame->pts = number;
    av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode the slate");
    av::check(avcodec_receive_packet(encoder.get(), packet.get()), "encode the slate");
    return av::to_bytes(*packet);
  };
  const Bytes first = encode(0);
  return {first, hevc ? first : encode(1)};
}

}  // namespace

ByteView silent_frame(ts::SoundFormat format) {
  static std::mutex mutex;
  static std::map<std::tuple<AudioCodec, int, int>, Bytes> frames;
  const std::scoped_lock lock(mutex);
  Bytes& frame = frames[{format.codec, format.sample_rate, format.channels}];
  if (frame.empty()) frame = encode_silence(format);
  return frame;
}

PictureShape PictureShape::of(ByteView key_frame, VideoCodec codec) {
  const av::Owned<AVCodecContext> decoder(
      avcodec_alloc_context3(avcodec_find_decoder(ts::codec_id_of(codec))));
  av::check(avcodec_open2(decoder.get(), nullptr, nullptr), "open a decoder");
  const int sent = avcodec_send_packet(decoder.get(), av::to_packet(key_frame).get());
  if (sent < 0 || decoder->width == 0) return {};
  const AVRational aspect = decoder->sample_aspect_ratio;
  // The encoders take only even sizes, as does every film's own 4:2:0.
  return {FFALIGN(decoder->width, 2), FFALIGN(decoder->height, 2), {aspect.num, aspect.den}};
}

ByteView slate_picture(std::int64_t number, const VideoTraits& like, const PictureShape& shape) {
  static std::mutex mutex;
  static std::map<std::tuple<VideoCodec, bool, DynamicRange, PictureShape>, std::array<Bytes, 2>>
      slates;
  const std::scoped_lock lock(mutex);
  std::array<Bytes, 2>& pictures = slates[{like.codec, like.ten_bits, like.range, shape}];
  if (pictures[0].empty()) pictures = encode_slate(like, shape);
  return pictures.at(number % 2);
}

}  // namespace kvod::playout
