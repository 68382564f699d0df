#include "film/media/ts/muxer.h"

namespace kvod::media::ts {
namespace {

AVStream& add_stream(AVFormatContext& format, AVCodecID codec) {
  AVStream& stream = *avformat_new_stream(&format, nullptr);
  stream.codecpar->codec_id = codec;
  stream.codecpar->codec_type = avcodec_get_type(codec);
  return stream;
}

// ISO 13818-1's audio_type has no value for a commentary.
int disposition_of(AudioRole role) {
  if (role == AudioRole::kDescribed) return AV_DISPOSITION_VISUAL_IMPAIRED;
  if (role == AudioRole::kClearSpeech) return AV_DISPOSITION_HEARING_IMPAIRED;
  return role == AudioRole::kNoDialogue ? AV_DISPOSITION_CLEAN_EFFECTS : 0;
}

}  // namespace

std::vector<AudioStream> audio_streams_of(const Title& title) {
  std::vector<AudioStream> streams(title.audio_streams());
  for (std::size_t track = 0; track < title.audio_tracks.size(); ++track) {
    const AudioTraits traits = title.audio(track);
    streams[title.aac_stream(track)] = {
        title.audio_tracks[track], {AudioCodec::kAac, std::min(traits.channels, 2), traits.role}};
    streams[track] = {title.audio_tracks[track], traits};
  }
  return streams;
}

AVCodecID codec_id_of(AudioCodec codec) {
  if (codec == AudioCodec::kAac) return AV_CODEC_ID_AAC;
  return codec == AudioCodec::kAc3 ? AV_CODEC_ID_AC3 : AV_CODEC_ID_EAC3;
}

Muxer::Muxer(std::span<const AudioStream> audio, VideoCodec video, int tables_version)
    : video_(video), io_(av::write_to(written_)), format_(av::make_output("mpegts", *io_)) {
  format_->max_delay = kDelay / 2 * AV_TIME_BASE / kTicksPerSecond;  // the muxer adds it twice
  format_->avoid_negative_ts = 0;  // or early decoding would move the whole film
  add_stream(*format_, codec_id_of(video));
  for (const auto& [language, traits] : audio) {
    AVStream& stream = add_stream(*format_, codec_id_of(traits.codec));
    stream.disposition = disposition_of(traits.role);
    stream.codecpar->sample_rate = SoundFormat().sample_rate;  // required, but never written
    av_dict_set(&stream.metadata, "language", language.c_str(), 0);
  }
  av::Options options{{"pat_period", "3600"},
                      {"sdt_period", "3600"},
                      {"tables_version", std::to_string(tables_version % 32)}};
  av::check(avformat_write_header(format_.get(), options.get()), "begin MPEG-TS");
}

void Muxer::write_picture(Ticks shown, Ticks decoded, ByteView picture) {
  const bool key = traits_of(picture, video_).idr;
  if (key) av_opt_set(format_->priv_data, "mpegts_flags", "+resend_headers", 0);
  write(0, shown, decoded, picture, key);
}

void Muxer::write_sound(std::size_t track, Ticks time, ByteView frame) {
  write(static_cast<int>(track) + 1, time, time, frame, true);
}

void Muxer::write(int stream, Ticks pts, Ticks dts, ByteView bytes, bool key) {
  const av::Owned<AVPacket> packet = av::to_packet(bytes);
  packet->stream_index = stream;
  packet->pts = pts;
  packet->dts = dts;
  packet->flags = key ? AV_PKT_FLAG_KEY : 0;
  av::check(av_write_frame(format_.get(), packet.get()), "write MPEG-TS");
  av::check(av_write_frame(format_.get(), nullptr), "flush MPEG-TS");
  avio_flush(io_.get());
}

}  // namespace kvod::media::ts
