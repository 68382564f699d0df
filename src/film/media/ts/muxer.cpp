#include "film/media/ts/muxer.h"

namespace kvod::media::ts {
namespace {

AVStream& add_stream(AVFormatContext& format, AVCodecID codec) {
  AVStream& stream = *avformat_new_stream(&format, nullptr);
  stream.codecpar->codec_id = codec;
  stream.codecpar->codec_type = avcodec_get_type(codec);
  return stream;
}

}  // namespace

Muxer::Muxer(std::span<const std::string> audio_languages)
    : io_(av::write_to(written_)), format_(av::make_output("mpegts", *io_)) {
  format_->max_delay = kDelay / 2 * AV_TIME_BASE / kTicksPerSecond;  // the muxer adds it twice
  add_stream(*format_, AV_CODEC_ID_H264);
  for (const std::string& language : audio_languages) {
    AVStream& stream = add_stream(*format_, AV_CODEC_ID_AAC);
    stream.codecpar->sample_rate = SoundFormat().sample_rate;  // required, but never written
    av_dict_set(&stream.metadata, "language", language.c_str(), 0);
  }
  av::Options options{{"pat_period", "3600"}, {"sdt_period", "3600"}};
  av::check(avformat_write_header(format_.get(), options.get()), "begin MPEG-TS");
}

void Muxer::write_picture(Ticks time, ByteView picture) {
  const bool key = traits_of(picture).idr;
  if (key) av_opt_set(format_->priv_data, "mpegts_flags", "+resend_headers", 0);
  write(0, time, picture, key);
}

void Muxer::write_sound(std::size_t track, Ticks time, ByteView adts) {
  write(static_cast<int>(track) + 1, time, adts, true);
}

void Muxer::write(int stream, Ticks time, ByteView bytes, bool key) {
  const av::Owned<AVPacket> packet = av::to_packet(bytes);
  packet->stream_index = stream;
  packet->pts = packet->dts = time;
  packet->flags = key ? AV_PKT_FLAG_KEY : 0;
  av::check(av_write_frame(format_.get(), packet.get()), "write MPEG-TS");
  av::check(av_write_frame(format_.get(), nullptr), "flush MPEG-TS");
  avio_flush(io_.get());
}

}  // namespace kvod::media::ts
