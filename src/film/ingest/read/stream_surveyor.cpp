#include "film/ingest/read/stream_surveyor.h"

extern "C" {
#include <libavutil/dovi_meta.h>
}
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "film/ingest/read/language.h"

namespace kvod::ingest {
namespace {

std::string tag(const AVDictionary* tags, const char* key) {
  const AVDictionaryEntry* entry = av_dict_get(tags, key, nullptr, 0);
  return entry != nullptr ? entry->value : "";
}

std::string name_of(const AVStream& stream, const std::string& language) {
  const AVCodecParameters& codec = *stream.codecpar;
  const char* type = av_get_media_type_string(codec.codec_type);
  return fmt::format(
      "stream {} ({}, {}{})", stream.index, type != nullptr ? type : "data",
      codec.codec_id == AV_CODEC_ID_NONE ? "unknown codec" : avcodec_get_name(codec.codec_id),
      language == kUnknownLanguage ? "" : ", " + language);
}

std::set<int> programmes_of(const AVFormatContext& format, int stream) {
  std::set<int> numbers;
  for (const AVProgram* programme : std::span(format.programs, format.nb_programs)) {
    if (std::ranges::count(std::span(programme->stream_index, programme->nb_stream_indexes),
                           stream) > 0) {
      numbers.insert(programme->id);
    }
  }
  return numbers;
}

// The matrix takes (x, y) to (m[0] x + m[3] y, m[1] x + m[4] y).
Turn turn_of(const std::uint8_t* display_matrix) {
  std::array<std::int32_t, 9> m{};
  std::memcpy(m.data(), display_matrix, sizeof m);
  if (std::llabs(m[0]) >= std::llabs(m[1])) return {false, m[0] < 0, m[4] < 0};
  return {true, m[3] < 0, m[1] < 0};
}

bool is_plain_h264(const AVCodecContext& codec, const AVFrame& frame) {
  const int profile = codec.profile & ~FF_PROFILE_H264_CONSTRAINED;
  return codec.codec_id == AV_CODEC_ID_H264 && codec.has_b_frames == 0 &&
         (profile == FF_PROFILE_H264_BASELINE || profile == FF_PROFILE_H264_MAIN ||
          profile == FF_PROFILE_H264_HIGH) &&
         (frame.format == AV_PIX_FMT_YUV420P || frame.format == AV_PIX_FMT_YUVJ420P);
}

// Profile 5 and its kin keep their pictures in a colour space that only Dolby's data can undo. The
// container's record says so, and so does each picture's own data.
void note_dolby_vision(const AVStream& stream, const AVFrame& frame, Stream::Pictures& pictures) {
  if (const auto* record = reinterpret_cast<const AVDOVIDecoderConfigurationRecord*>(
          av_stream_get_side_data(&stream, AV_PKT_DATA_DOVI_CONF, nullptr))) {
    pictures.dolby_vision = true;
    pictures.needs_dolby_vision =
        record->dv_profile == 5 ||
        (record->dv_profile > 7 && record->dv_bl_signal_compatibility_id == 0);
  } else if (const auto* data = av_frame_get_side_data(&frame, AV_FRAME_DATA_DOVI_METADATA)) {
    const AVDOVIRpuDataHeader& header =
        *av_dovi_get_header(reinterpret_cast<const AVDOVIMetadata*>(data->data));
    pictures.dolby_vision = true;
    pictures.needs_dolby_vision =
        header.vdr_rpu_profile == 0 && header.bl_video_full_range_flag != 0;
  }
}

}  // namespace

StreamSurveyor::StreamSurveyor(const Input& input, const Part& part, int index)
    : source_(input.stream(index)),
      stream_{.part = part,
              .index = index,
              .type = source_.codecpar->codec_type,
              .language = language_code(tag(source_.metadata, "language")),
              .disposition = source_.disposition,
              .programmes = programmes_of(input.format(), index),
              .plain = true} {
  stream_.name = name_of(source_, stream_.language);
  if (absl::StrContains(absl::AsciiStrToLower(tag(source_.metadata, "title")), "commentary")) {
    stream_.disposition |= AV_DISPOSITION_COMMENT;
  }
  const bool moving_picture = stream_.type == AVMEDIA_TYPE_VIDEO &&
                              (stream_.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
  if (moving_picture) {
    stream_.pictures.tags = input.tags_of(index);
    stream_.pictures.declared_rate = input.declared_rate(index);
  }
  if (moving_picture || stream_.type == AVMEDIA_TYPE_AUDIO) decoder_.emplace(source_);
}

void StreamSurveyor::add(const AVPacket& packet) {
  ++stream_.packets;
  if (!decoder_) return;
  if ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0) ++stream_.errors;
  decoder_->send(&packet);
  take_frames();
}

Stream StreamSurveyor::finish() {
  if (decoder_) {
    decoder_->send(nullptr);
    take_frames();
    stream_.errors = std::max(stream_.errors, decoder_->errors());
    correct_scans();
  }
  return std::move(stream_);
}

void StreamSurveyor::take_frames() {
  while (const av::Owned<AVFrame> frame = decoder_->receive()) {
    Seconds duration = seconds(frame->pkt_duration, source_.time_base);
    if (stream_.type == AVMEDIA_TYPE_AUDIO) {
      duration = seconds(frame->nb_samples, {1, frame->sample_rate});
      note_sound(*frame, duration);
    } else {
      if (duration <= 0) duration = 1 / av_q2d(stream_.pictures.declared_rate);
      note_picture(*frame, duration);
    }
    position_ = std::max(position_, frame->pkt_pos);
    const std::int64_t time = frame->best_effort_timestamp;
    stream_.stamps.push_back({time == AV_NOPTS_VALUE ? NAN : seconds(time, source_.time_base),
                              duration, stream_.part.begin + position_});
  }
}

void StreamSurveyor::note_picture(const AVFrame& frame, Seconds duration) {
  Stream::Pictures& pictures = stream_.pictures;
  if (stream_.stamps.empty()) note_first_picture(frame);
  const PictureFormat format = PictureFormat::of(frame, pictures.tags);
  auto known =
      std::ranges::find(pictures.formats, format, &std::pair<PictureFormat, Seconds>::first);
  if (known == pictures.formats.end()) known = pictures.formats.emplace(known, format, 0);
  known->second += duration;
  pictures.retagged |= format != PictureFormat::of(frame);

  pictures.scans.push_back(frame.interlaced_frame == 0  ? Scan::kProgressive
                           : frame.top_field_first != 0 ? Scan::kTopFirst
                                                        : Scan::kBottomFirst);
  pictures.has_fields |= frame.interlaced_frame != 0;
  look_for_combing(frame);
  stream_.plain &= is_plain_h264(decoder_->codec(), frame);
  if (stream_.plain) pictures.checksums.push_back(checksum_of(frame));
}

void StreamSurveyor::note_first_picture(const AVFrame& frame) {
  Stream::Pictures& pictures = stream_.pictures;
  // A container that only repeats the first picture's shape must not hide a later change.
  std::optional<double>& aspect = pictures.tags.pixel_aspect;
  if (aspect && nearly_equal(*aspect, PictureFormat::of(frame).pixel_aspect)) aspect.reset();

  if (const auto* matrix = av_stream_get_side_data(&source_, AV_PKT_DATA_DISPLAYMATRIX, nullptr)) {
    pictures.turn = turn_of(matrix);
  } else if (const auto* own = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX)) {
    pictures.turn = turn_of(own->data);
  }
  note_dolby_vision(source_, frame, pictures);
}

void StreamSurveyor::note_sound(const AVFrame& frame, Seconds duration) {
  const int channels = frame.ch_layout.nb_channels;
  stream_.sound.channels[channels] += duration;
  stream_.sound.sample_rates.insert(frame.sample_rate);
  const AVCodecContext& codec = decoder_->codec();
  stream_.plain &=
      codec.codec_id == AV_CODEC_ID_AAC && codec.profile == FF_PROFILE_AAC_LOW && channels <= 2;
}

// Television is often encoded as if it were progressive, or with its fields in the wrong order.
void StreamSurveyor::look_for_combing(const AVFrame& frame) {
  const double fps = av_q2d(stream_.pictures.declared_rate);
  if (frame.height > 1088 || !(nearly_equal(fps, 25) || nearly_equal(fps, 30))) return;
  if (std::string chain = Filter::source_of_pictures(frame) + ",idet,buffersink";
      chain != comb_chain_) {
    comb_detector_.emplace(chain);
    comb_chain_ = std::move(chain);
  }
  comb_detector_->send(&frame);
  while (const av::Owned<AVFrame> judged = comb_detector_->receive()) {
    ++comb_verdicts_[tag(judged->metadata, "lavfi.idet.single.current_frame")];
  }
}

// Fine detail also looks combed, but in both orders alike. Telecine combs two frames in five.
void StreamSurveyor::correct_scans() {
  std::vector<Scan>& scans = stream_.pictures.scans;
  const std::size_t top = comb_verdicts_["tff"];
  const std::size_t bottom = comb_verdicts_["bff"];
  const auto [fewer, more] = std::minmax(top, bottom);
  if (more < std::max<std::size_t>(10, scans.size() / 4) || more < 10 * fewer) return;
  const bool flagged = std::exchange(stream_.pictures.has_fields, true);
  for (Scan& scan : scans) {
    if (!flagged || scan != Scan::kProgressive) {
      scan = top > bottom ? Scan::kTopFirst : Scan::kBottomFirst;
    }
  }
}

}  // namespace kvod::ingest
