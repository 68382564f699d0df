#include "film/ingest/read/stream_surveyor.h"

extern "C" {
#include <libavutil/dovi_meta.h>
}

#include <algorithm>
#include <cstring>
#include <span>

#include "film/ingest/read/hdr.h"
#include "film/ingest/read/language.h"
#include "film/ingest/read/libav_versions.h"
#include "film/ingest/read/sound_marks.h"
#include "film/ingest/read/track_name.h"

namespace kvod::ingest {
namespace {

constexpr std::array kNameTags{"title", "name", "handler_name", "track_name"};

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

bool is_plain_video(const AVCodecContext& codec, const AVFrame& frame) {
  constexpr int kHevcMain = 1;
  constexpr int kHevcMain10 = 2;
  const bool eight_bits = frame.format == AV_PIX_FMT_YUV420P || frame.format == AV_PIX_FMT_YUVJ420P;
  if (codec.codec_id == AV_CODEC_ID_HEVC) {
    return (codec.profile == kHevcMain || codec.profile == kHevcMain10) &&
           (eight_bits || frame.format == AV_PIX_FMT_YUV420P10);
  }
  return codec.codec_id == AV_CODEC_ID_H264 && eight_bits &&
         std::ranges::count(kPlainH264, codec.profile & ~kConstrained) > 0;
}

// Profile 5 and its kin keep their pictures in a colour space that only Dolby's data can undo, and
// are refused. The container's record says so, or else each picture's own data.
bool has_dolby_vision(const AVStream& stream, const AVFrame& frame) {
  bool needed = false;
  if (const auto* data = side_data_of(stream, AV_PKT_DATA_DOVI_CONF)) {
    const auto& record = *reinterpret_cast<const AVDOVIDecoderConfigurationRecord*>(data);
    needed = record.dv_profile == 5 ||
             (record.dv_profile > 7 && record.dv_bl_signal_compatibility_id == 0);
  } else if (const auto* own = av_frame_get_side_data(&frame, AV_FRAME_DATA_DOVI_METADATA)) {
    const AVDOVIRpuDataHeader& header =
        *av_dovi_get_header(reinterpret_cast<const AVDOVIMetadata*>(own->data));
    needed = header.vdr_rpu_profile == 0 && header.bl_video_full_range_flag != 0;
  } else {
    return false;
  }
  if (needed) {
    throw Error(
        "it is Dolby Vision with no ordinary picture underneath, as in profile 5: use an HDR10 or "
        "SDR master");
  }
  return true;
}

}  // namespace

StreamSurveyor::StreamSurveyor(const Input& input, const Part& part, int index)
    : source_(input.stream(index)),
      stamps_are_late_(input.is("avi")),
      is_from_a_studio_(input.is("mxf") || input.is(kMp4)),
      stream_{.part = part,
              .index = index,
              .type = source_.codecpar->codec_type,
              .language = language_code(tag(source_.metadata, "language")),
              .disposition = source_.disposition,
              .programmes = programmes_of(input.format(), index),
              .plain = true} {
  stream_.name = name_of(source_, stream_.language);
  for (const char* key : kNameTags) {
    stream_.disposition |= disposition_by_name(tag(source_.metadata, key));
  }
  if (CueDecoder::reads(source_)) cue_decoder_.emplace(input, index);
  if (stream_.type == AVMEDIA_TYPE_AUDIO) {
    const SoundMarks marks = marks_of(source_);
    stream_.disposition |= marks.disposition;
    stream_.sound.second_language = marks.second_language;
    labels_ = input.header_of(index).speakers;
  }
  const bool moving_picture = stream_.type == AVMEDIA_TYPE_VIDEO &&
                              (stream_.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
  if (moving_picture) {
    stream_.pictures.tags = input.tags_of(index);
    stream_.pictures.declared_rate = input.declared_rate(index);
  }
  if (moving_picture || stream_.type == AVMEDIA_TYPE_AUDIO) decoder_.emplace(input, index);
}

void StreamSurveyor::add(const AVPacket& packet) {
  ++stream_.packets;
  stream_.bytes += packet.size;
  if (cue_decoder_ && !cue_decoder_->decode(packet, stream_.cues)) ++stream_.errors;
  if (!decoder_) return;
  if (stream_.type == AVMEDIA_TYPE_VIDEO) note_picture_packet(packet);
  packet_is_dual_mono_ =
      is_dual_mono(source_.codecpar->codec_id, {packet.data, packet.data + packet.size});
  if ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0) ++stream_.errors;
  decoder_->send(&packet);
  take_frames();
}

Stream StreamSurveyor::finish() {
  if (decoder_) {
    decoder_->send(nullptr);
    take_frames();
    stream_.errors = std::max(stream_.errors, decoder_->errors());
    stream_.pictures.scan_evidence = comb_detector_.evidence();
  }
  for (const std::int64_t position : losses_) {
    note_loss(stream_.stamps, stream_.part.begin + position);
  }
  if (first_key_ && !stream_.stamps.empty() && stream_.stamps[0].time > *first_key_) {
    stream_.pictures.lost_at_the_start = stream_.stamps[0].time - *first_key_;
  }
  return std::move(stream_);
}

// A new reel begins with a key frame, whatever its clock says.
void StreamSurveyor::note_picture_packet(const AVPacket& packet) {
  constexpr Seconds kLeap = 1;
  const bool key = (packet.flags & AV_PKT_FLAG_KEY) != 0;
  stream_.pictures.keys.push_back(key);
  stream_.pictures.sizes.push_back(packet.size);
  if (packet.dts == AV_NOPTS_VALUE || (packet.flags & AV_PKT_FLAG_DISCARD) != 0) return;
  const Seconds time = seconds(packet.dts, source_.time_base);
  if (key && !first_key_) first_key_ = seconds(std::max(packet.pts, packet.dts), source_.time_base);
  if (!key && last_sent_ && time > *last_sent_ + kLeap) losses_.push_back(packet.pos);
  last_sent_ = time;
}

void StreamSurveyor::take_frames() {
  while (const av::Owned<AVFrame> frame = decoder_->receive()) {
    Seconds duration = seconds(duration_of(*frame), source_.time_base);
    if (stream_.type == AVMEDIA_TYPE_AUDIO) {
      duration = seconds(frame->nb_samples, {1, frame->sample_rate});
      note_sound(*frame);
    } else {
      if (stream_.stamps.empty()) note_first_picture(*frame);
      if (duration <= 0) duration = 1 / av_q2d(stream_.pictures.declared_rate);
      note_picture(*frame, duration);
    }
    position_ = std::max(position_, position_of(*frame));
    const std::int64_t stamp = frame->best_effort_timestamp;
    Seconds time = stamp == AV_NOPTS_VALUE ? NAN : seconds(stamp, source_.time_base);
    if (stamps_are_late_) time -= decoder_->codec().has_b_frames * duration;
    stream_.stamps.push_back({time, duration, stream_.part.begin + position_});
  }
}

void StreamSurveyor::note_picture(const AVFrame& frame, Seconds duration) {
  Stream::Pictures& pictures = stream_.pictures;
  const PictureFormat format = PictureFormat::of(frame, pictures.tags);
  auto known =
      std::ranges::find(pictures.formats, format, &std::pair<PictureFormat, Seconds>::first);
  if (known == pictures.formats.end()) known = pictures.formats.emplace(known, format, 0);
  known->second += duration;
  pictures.retagged |= format != PictureFormat::of(frame);

  pictures.scans.push_back(scan_of(frame));
  pictures.marks_fields |= pictures.scans.back() != Scan::kProgressive;
  // Television is often encoded as if it were progressive, or with its fields in the wrong order.
  const double fps = av_q2d(pictures.declared_rate);
  if (frame.height <= 1088 && (nearly_equal(fps, 25) || nearly_equal(fps, 30))) {
    comb_detector_.add(frame);
  }
  pictures.held_back = std::max(pictures.held_back, decoder_->codec().has_b_frames);
  stream_.plain &= is_plain_video(decoder_->codec(), frame);
  pictures.checksums.push_back(checksum_of(frame));
  pictures.captions.add(stream_.stamps.size(), captions_of(frame));
  if (const double nits = peak_nits_of(source_, frame); nits > pictures.peak_nits) {
    pictures.peak_nits = nits;
    pictures.light_levels = light_levels_of(source_, frame);
  }
}

void StreamSurveyor::note_first_picture(const AVFrame& frame) {
  Stream::Pictures& pictures = stream_.pictures;
  // A container that only repeats the first picture's shape must not hide a later change.
  std::optional<double>& aspect = pictures.tags.pixel_aspect;
  if (aspect && nearly_equal(*aspect, PictureFormat::of(frame).pixel_aspect)) aspect.reset();

  if (decoder_->has_woven() && av_q2d(pictures.declared_rate) > 31) {
    pictures.declared_rate = av_mul_q(pictures.declared_rate, {1, 2});
  }

  pictures.turn = pictures.tags.turn;
  if (const auto* matrix = side_data_of(source_, AV_PKT_DATA_DISPLAYMATRIX)) {
    pictures.turn = turn_of(matrix);
  } else if (const auto* own = av_frame_get_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX)) {
    pictures.turn = turn_of(own->data);
  }
  pictures.codec = decoder_->codec().codec_id;
  pictures.dolby_vision = has_dolby_vision(source_, frame);
}

void StreamSurveyor::note_sound(const AVFrame& frame) {
  const int channels = frame.ch_layout.nb_channels;
  if (stream_.stamps.empty()) note_first_sound(frame);
  note_channels(frame, decoder_->codec(), packet_is_dual_mono_, stream_.sound);
  stream_.sound.sample_rates.insert(frame.sample_rate);
  stream_.sound.frame_samples = std::max(stream_.sound.frame_samples, frame.nb_samples);
  const AVCodecContext& codec = decoder_->codec();
  if (codec.codec_id == AV_CODEC_ID_AC3 || codec.codec_id == AV_CODEC_ID_EAC3) {
    stream_.sound.codec = codec.codec_id == AV_CODEC_ID_AC3 ? AudioCodec::kAc3 : AudioCodec::kEac3;
  } else {
    stream_.plain &= codec.codec_id == AV_CODEC_ID_AAC && codec.profile == kAacLow && channels <= 2;
  }
}

// A codec that compresses several channels together has its own order for them. Raw samples have
// none, but outside a studio's containers they are in the order of WAVE. That leaves three or four
// in doubt, since the third may be the centre, the bass or a surround.
void StreamSurveyor::note_first_sound(const AVFrame& frame) {
  Stream::Sound& sound = stream_.sound;
  const AVCodecContext& codec = decoder_->codec();
  const int channels = frame.ch_layout.nb_channels;
  sound.priming_packets = stream_.packets - 1;
  stream_.disposition |= disposition_of(codec.audio_service_type);
  const bool raw = av_get_exact_bits_per_sample(codec.codec_id) > 0;
  const bool lossy = (avcodec_descriptor_get(codec.codec_id)->props & AV_CODEC_PROP_LOSSY) != 0;
  using enum Stream::Sound::Form;
  const bool discrete = codec.codec_id == AV_CODEC_ID_S302M ||
                        (raw && (is_from_a_studio_ || channels == 3 || channels == 4));
  sound.form = discrete ? kDiscrete : lossy ? kCompressed : kLossless;
  if (!raw && channels > 2) return;
  if (!raw && channels == 2) {
    labels_.clear();
  } else if (std::ssize(labels_) != channels) {
    labels_.clear();
    for (int channel = 0; channel < channels; ++channel) {
      labels_.push_back(av_channel_layout_channel_from_index(&frame.ch_layout, channel));
    }
  }
  const auto is_a_speaker = [](AVChannel label) { return label >= 0 && label < 64; };
  if (std::ranges::all_of(labels_, is_a_speaker)) sound.speakers = labels_;
  if (!sound.speakers.empty() && !sound.has_plain_labels()) return;
  for (const char* key : kNameTags) {
    std::vector<AVChannel> named = speakers_by_name(tag(source_.metadata, key));
    if (std::ssize(named) == channels) sound.speakers = std::move(named);
  }
}

}  // namespace kvod::ingest
