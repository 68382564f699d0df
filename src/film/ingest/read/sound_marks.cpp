#include "film/ingest/read/sound_marks.h"

#include "film/ingest/read/language.h"
#include "film/ingest/read/libav_versions.h"

namespace kvod::ingest {
namespace {

// MPEG-TS gives a language for each channel of dual mono, which FFmpeg joins as in "deu,eng".
std::string second_language_in(std::string_view tag) {
  const std::size_t comma = tag.find_first_of(",/+");
  if (comma == tag.npos) return "";
  const std::string second = language_code(tag.substr(comma + 1));
  return second == language_code(tag) ? "" : second;
}

}  // namespace

SoundMarks marks_of(const AVStream& stream) {
  const AVDictionaryEntry* entry = av_dict_get(stream.metadata, "language", nullptr, 0);
  const std::string_view tag = entry != nullptr ? entry->value : "";
  SoundMarks marks{language_code(tag), second_language_in(tag), stream.disposition};
  // DVB gives described sound this language, for receivers that read no other mark.
  if (marks.language == "qad") marks.disposition |= AV_DISPOSITION_VISUAL_IMPAIRED;
  if (const auto* service = side_data_of(stream, AV_PKT_DATA_AUDIO_SERVICE_TYPE)) {
    marks.disposition |= disposition_of(*reinterpret_cast<const AVAudioServiceType*>(service));
  }
  return marks;
}

int disposition_of(AVAudioServiceType service) {
  switch (service) {
    case AV_AUDIO_SERVICE_TYPE_EFFECTS:
      return AV_DISPOSITION_CLEAN_EFFECTS;
    case AV_AUDIO_SERVICE_TYPE_VISUALLY_IMPAIRED:
      return AV_DISPOSITION_VISUAL_IMPAIRED;
    case AV_AUDIO_SERVICE_TYPE_HEARING_IMPAIRED:
      return AV_DISPOSITION_HEARING_IMPAIRED;
    case AV_AUDIO_SERVICE_TYPE_COMMENTARY:
      return AV_DISPOSITION_COMMENT;
    case AV_AUDIO_SERVICE_TYPE_KARAOKE:
      return AV_DISPOSITION_KARAOKE;
    default:
      return 0;
  }
}

AudioRole role_of_disposition(int disposition) {
  const auto has = [&](int flags) { return (disposition & flags) != 0; };
  if (has(AV_DISPOSITION_VISUAL_IMPAIRED | AV_DISPOSITION_DESCRIPTIONS)) {
    return AudioRole::kDescribed;
  }
  if (has(AV_DISPOSITION_COMMENT)) return AudioRole::kCommentary;
  if (has(AV_DISPOSITION_HEARING_IMPAIRED)) return AudioRole::kClearSpeech;
  return has(AV_DISPOSITION_CLEAN_EFFECTS | AV_DISPOSITION_KARAOKE) ? AudioRole::kNoDialogue
                                                                    : AudioRole::kMain;
}

void note_channels(const AVFrame& frame, const AVCodecContext& codec, bool is_dual,
                   Stream::Sound& sound) {
  const int channels = frame.ch_layout.nb_channels;
  const Seconds duration = seconds(frame.nb_samples, {1, frame.sample_rate});
  measure(frame, sound.meters[channels]);
  sound.channels[channels] += duration;
  // HE-AAC makes two channels of a single one.
  if (is_dual && channels == 2 && (codec.codec_id != AV_CODEC_ID_AAC || codec.profile == kAacLow)) {
    sound.dual_mono += duration;
  }
}

// Broadcasters also mark plain stereo as dual mono, so one mark alone must fit the sound.
bool has_two_programmes(const Stream::Sound& sound, const ChannelMeter& left,
                        const ChannelMeter& right) {
  const bool dual = sound.dual_mono >= std::min(1.0, sound.channels.at(2) / 2);
  const bool bilingual = !sound.second_language.empty();
  return dual == bilingual ? dual : !left.sounds_like(right);
}

}  // namespace kvod::ingest
