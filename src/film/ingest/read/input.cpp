#include "film/ingest/read/input.h"

#include <algorithm>
#include <span>

#include "film/ingest/read/libav_versions.h"
#include "film/media/file.h"

namespace kvod::ingest {
namespace {

// FFmpeg's names for the containers that films come in. Playlists, which could name other files,
// and text and still images, which it would play as video, are not among them.
constexpr const char* kContainers =
    "asf,avi,dv,flv,h264,hevc,ivf,m4v,matroska,mov,mpeg,mpegts,mpegvideo,mxf,nut,ogg,rm,wtv,"
    "yuv4mpegpipe";

constexpr int kMostErrorsInARow = 100;  // a demuxer that fails so often is not moving on

// MPEG-2's studio profile has these two heights only to carry the blanking interval above a
// television's picture (SMPTE 356), so they say as much in any container.
Rectangle below_blanking(const AVCodecParameters& codec) {
  if (codec.codec_id != AV_CODEC_ID_MPEG2VIDEO || codec.format != AV_PIX_FMT_YUV422P ||
      codec.width != 720 || (codec.height != 608 && codec.height != 512)) {
    return {};
  }
  const int lines = codec.height == 608 ? 576 : 486;
  return {0, codec.height - lines, codec.width, lines};
}

}  // namespace

Input::Input(const Part& part) : path_(part.path) {
  const std::size_t complaints = av::complaints();
  AVFormatContext* format = nullptr;
  av::Options options{{"format_whitelist", kContainers},
                      {"protocol_whitelist", "file,subfile"},
                      {"scan_all_pmts", "1"}};
  const bool whole = part.begin == 0 && part.end == 0;
  const std::string url = whole ? part.path.string()
                                : fmt::format("subfile,,start,{},end,{},,:{}", part.begin, part.end,
                                              part.path.string());
  const int result = avformat_open_input(
      &format, url.c_str(), whole ? nullptr : av_find_input_format("mpegts"), options.get());
  if (result == AVERROR_INVALIDDATA || result == AVERROR_EOF || result == AVERROR(EINVAL)) {
    throw Error("it is not a film in a known container, or is cut short before its index");
  }
  av::check(result, "open it");
  format_.reset(format);

  // These are noted now, as FFmpeg goes on to overwrite them with what the first picture says.
  for (const AVStream* stream : std::span(format->streams, format->nb_streams)) {
    const AVCodecParameters& codec = *stream->codecpar;
    tags_[stream->index] = {.interlaced = codec.field_order > AV_FIELD_PROGRESSIVE,
                            .full_range = codec.color_range == AVCOL_RANGE_JPEG,
                            .matrix = codec.color_space,
                            .primaries = codec.color_primaries,
                            .transfer = codec.color_trc};
  }
  av::check(avformat_find_stream_info(format, nullptr), "find its streams");
  complained_ = av::complaints() != complaints;
}

Input::Input(const Part& part, int stream) : Input(part) {
  only_ = stream;
  for (AVStream* other : std::span(format_->streams, format_->nb_streams)) {
    if (other->index != stream) other->discard = AVDISCARD_ALL;
  }
}

av::Owned<AVPacket> Input::read() {
  av::Owned<AVPacket> packet(av_packet_alloc());
  for (int errors = 0; errors < kMostErrorsInARow; av_packet_unref(packet.get())) {
    const std::size_t complaints = av::complaints();
    const std::int64_t position = avio_tell(format_->pb);
    const int result = av_read_frame(format_.get(), packet.get());
    complained_ |= av::complaints() != complaints || (packet->flags & AV_PKT_FLAG_CORRUPT) != 0;
    av::check(format_->pb->error, "read it");
    if (result == AVERROR_EOF) break;
    // One that is searching through a long stretch of damage is moving on.
    errors = result < 0 && avio_tell(format_->pb) <= position ? errors + 1 : 0;
    complained_ |= result < 0;
    // An empty packet would tell a decoder that the stream has ended.
    if (result >= 0 && packet->size > 0 && (!only_ || packet->stream_index == *only_)) {
      note_position(*packet);
      return packet;
    }
  }
  return nullptr;
}

TrackHeader Input::header_of(int index) const {
  const media::File file(path_, media::File::Mode::kRead);
  const Contents contents{file.size(), [&](std::uint64_t offset, std::size_t bytes) {
                            return file.read(offset, bytes);
                          }};
  const auto is_picture = [](const AVStream* each) {
    return each->codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
  };
  if (is(kMp4)) return read_mp4_track(contents, stream(index).id);
  if (!is_picture(&stream(index))) return {};
  const auto before = std::ranges::count_if(std::span(format_->streams, index), is_picture);
  if (is(kMatroska)) return read_matroska_picture(contents, static_cast<int>(before));
  return is("mxf") && before == 0 ? read_mxf_picture(contents) : TrackHeader();
}

PictureTags Input::tags_of(int index) const {
  PictureTags tags = tags_.contains(index) ? tags_.at(index) : PictureTags();
  const AVStream& track = stream(index);
  tags.width = track.codecpar->width;
  tags.height = track.codecpar->height;
  for (const AVRational aspect : {track.codecpar->sample_aspect_ratio, track.sample_aspect_ratio}) {
    if (aspect.num > 0 && aspect.den > 0) tags.pixel_aspect = av_q2d(aspect);
  }
  TrackHeader header = header_of(index);
  tags.turn = header.turn;
  if (!header.shown.crops(tags.width, tags.height)) {
    header.shown = below_blanking(*track.codecpar);
    header.shape = tags.pixel_aspect.value_or(1) * tags.width / std::max(tags.height, 1);
  }
  const Rectangle& shown = header.shown;
  if (!shown.crops(tags.width, tags.height)) return tags;
  // A crop from an odd line or column would swap the fields, or part the colours from their pixels.
  const int left = shown.left % 2;
  const int top = shown.top % 2;
  tags.width = shown.width - left;
  tags.height = shown.height - top;
  tags.crop = Rectangle{shown.left + left, shown.top + top, tags.width, tags.height};
  if (header.shape) tags.pixel_aspect = *header.shape * shown.height / shown.width;
  return tags;
}

AVRational Input::declared_rate(int index) const {
  const AVRational rate = av_guess_frame_rate(format_.get(), &stream(index), nullptr);
  return rate.num > 0 && rate.den > 0 ? rate : AVRational{25, 1};
}

}  // namespace kvod::ingest
