#include "film/ingest/source.h"

#include <algorithm>

#include "film/media/ts/libav.h"

namespace kvod::ingest {
namespace {

namespace av = media::av;
namespace fs = std::filesystem;

av::Owned<AVFormatContext> open_film(const fs::path& path) {
  if (!fs::exists(path)) throw Error("there is no such file");
  if (!fs::is_regular_file(path)) throw Error("it is not a regular file");
  if (fs::file_size(path) == 0) throw Error("the file is empty");
  AVFormatContext* format = nullptr;
  av::Options options{
      {"format_whitelist", kContainers}, {"protocol_whitelist", "file"}, {"scan_all_pmts", "1"}};
  const int result = avformat_open_input(&format, path.c_str(), nullptr, options.get());
  if (result == AVERROR_INVALIDDATA || result == AVERROR_EOF || result == AVERROR(EINVAL)) {
    throw Error("it is not a film in a known container, or is cut short before its index");
  }
  av::check(result, "open it");
  av::Owned<AVFormatContext> owned(format);
  av::check(avformat_find_stream_info(format, nullptr), "find its streams");
  return owned;
}

std::int64_t pixels_of(const AVStream* stream) {
  const bool moving_picture = stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
                              (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
  return moving_picture ? std::int64_t{stream->codecpar->width} * stream->codecpar->height : 0;
}

// FFmpeg copies such packets without complaint. A protected film may begin with a clear stretch.
bool is_encrypted(AVFormatContext& format) {
  constexpr int kPacketsSampled = 3000;
  const av::Owned<AVPacket> packet(av_packet_alloc());
  for (int read = 0; read < kPacketsSampled && av_read_frame(&format, packet.get()) >= 0; ++read) {
    if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr)) return true;
    av_packet_unref(packet.get());
  }
  return false;
}

// A film that was trimmed without encoding keeps frames that only its edit list hides.
bool hides_frames(AVStream& stream) {
  for (int entry = 0; entry < avformat_index_get_entries_count(&stream); ++entry) {
    if ((avformat_index_get_entry(&stream, entry)->flags & AVINDEX_DISCARD_FRAME) != 0) return true;
  }
  return false;
}

bool is_plain_h264(const AVStream& stream) {
  const AVCodecParameters& video = *stream.codecpar;
  const int profile = video.profile & ~FF_PROFILE_H264_CONSTRAINED;
  return video.codec_id == AV_CODEC_ID_H264 && video.video_delay == 0 &&
         (profile == FF_PROFILE_H264_BASELINE || profile == FF_PROFILE_H264_MAIN ||
          profile == FF_PROFILE_H264_HIGH) &&
         (video.format == AV_PIX_FMT_YUV420P || video.format == AV_PIX_FMT_YUVJ420P) &&
         (video.field_order == AV_FIELD_PROGRESSIVE || video.field_order == AV_FIELD_UNKNOWN) &&
         av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr) == nullptr;
}

// MPEG-TS has room for three letters.
std::string language_of(const AVStream& stream) {
  const AVDictionaryEntry* tag = av_dict_get(stream.metadata, "language", nullptr, 0);
  const std::string code = tag != nullptr ? tag->value : "";
  const auto is_letter = [](char letter) { return letter >= 'a' && letter <= 'z'; };
  return code.size() == 3 && std::ranges::all_of(code, is_letter) ? code : "und";
}

std::vector<Source::Audio> audio_of(std::span<AVStream*> streams) {
  std::vector<Source::Audio> tracks;
  for (const AVStream* stream : streams) {
    const AVCodecParameters& audio = *stream->codecpar;
    const int channels = audio.ch_layout.nb_channels;
    // A broadcast may list a track that it never sends.
    if (audio.codec_type != AVMEDIA_TYPE_AUDIO || channels == 0) continue;
    tracks.push_back({.stream = stream->index,
                      .channels = channels,
                      .language = language_of(*stream),
                      .fit = audio.codec_id == AV_CODEC_ID_AAC &&
                             audio.profile == FF_PROFILE_AAC_LOW && channels <= 2});
  }
  return tracks;
}

}  // namespace

Source probe(const fs::path& file) {
  Source source{.path = fs::absolute(file)};
  const av::Owned<AVFormatContext> format = open_film(source.path);
  const std::span streams(format->streams, format->nb_streams);
  const auto largest = std::ranges::max_element(streams, {}, pixels_of);
  if (largest == streams.end() || pixels_of(*largest) == 0) throw Error("it has no picture");

  AVStream& video = **largest;
  source.video_stream = video.index;
  source.pixels = pixels_of(&video);
  source.plain_h264 = is_plain_h264(video) && !hides_frames(video);
  source.hdr = video.codecpar->color_trc == AVCOL_TRC_SMPTE2084 ||
               video.codecpar->color_trc == AVCOL_TRC_ARIB_STD_B67;
  if (const AVRational rate = av_guess_frame_rate(format.get(), &video, nullptr);
      rate.num > 0 && rate.den > 0) {
    constexpr int kLargestTerm = 240'000;
    av_reduce(&source.rate.num, &source.rate.den, rate.num, rate.den, kLargestTerm);
  }
  if (video.start_time != AV_NOPTS_VALUE && format->start_time != AV_NOPTS_VALUE) {
    source.first_picture = static_cast<Seconds>(video.start_time) * av_q2d(video.time_base) -
                           static_cast<Seconds>(format->start_time) / AV_TIME_BASE;
  }
  if (format->duration > 0) {
    source.estimated_length = static_cast<Seconds>(format->duration) / AV_TIME_BASE;
    if (format->duration_estimation_method == AVFMT_DURATION_FROM_STREAM) {
      source.declared_length = video.duration > 0
                                   ? static_cast<Seconds>(video.duration) * av_q2d(video.time_base)
                                   : *source.estimated_length;
    }
  }
  source.audio = audio_of(streams);
  if (is_encrypted(*format)) throw Error("it is encrypted");
  return source;
}

}  // namespace kvod::ingest
