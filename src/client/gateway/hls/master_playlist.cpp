// The playlist that names a title's variants, audio tracks and subtitles.
#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <unicode/locid.h>

#include <algorithm>
#include <set>

#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/track_traits.h"

namespace kvod::gateway::hls {
namespace {

std::string size_and_range_of(const VideoTraits& video) {
  std::string attributes;
  if (video.width > 0) attributes = fmt::format(",RESOLUTION={}x{}", video.width, video.height);
  if (video.range == DynamicRange::kSdr) return attributes;
  return fmt::format("{},VIDEO-RANGE={}", attributes, range_name(video.range));
}

// A player takes a track with AUTOSELECT unasked, by its language and characteristics (RFC 8216,
// 4.3.4.1). Nothing in a player's settings asks for a commentary, or for no dialogue.
bool may_be_taken_unasked(AudioRole role) {
  return role != AudioRole::kCommentary && role != AudioRole::kNoDialogue;
}

const char* characteristics_of(AudioRole role) {
  switch (role) {
    case AudioRole::kDescribed:
      return ",CHARACTERISTICS=\"public.accessibility.describes-video\"";
    case AudioRole::kClearSpeech:
      return ",CHARACTERISTICS=\"public.accessibility.enhances-speech-intelligibility\"";
    default:
      return "";
  }
}

// The attributes that a group's members are told apart by.
class Namer {
 public:
  explicit Namer(std::string noun) : noun_(std::move(noun)) {}

  std::string next(const std::string& code, std::string_view remark) {
    const std::string language = short_language(code);
    const icu::Locale locale(language.c_str());
    const std::size_t number = given_.size() + 1;
    std::string name;
    icu::UnicodeString own_name;
    if (language.empty()) {
      name = fmt::format("{} {}", noun_, number);
    } else {
      locale.getDisplayLanguage(icu::Locale::getEnglish(), own_name).toUTF8String(name);
    }
    name += remark;
    if (given_.contains(name)) name += fmt::format(" {}", number);
    given_.insert(name);
    return fmt::format("NAME=\"{}\"{}", name,
                       language.empty() ? "" : fmt::format(",LANGUAGE=\"{}\"", language));
  }

 private:
  std::string noun_;
  std::set<std::string> given_;
};

class MasterPlaylist {
 public:
  MasterPlaylist(const Title& title, double kbps, std::string_view folder, Start start, Form form)
      : title_(title),
        variants_(variants_of(title)),
        kbps_(kbps),
        folder_(folder),
        start_(start),
        form_(form) {}

  std::string text() const {
    std::string text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-INDEPENDENT-SEGMENTS\n" + start_.tag();
    text += fmt::format("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{}/{}\"\n", folder_, kSteeringName);
    text += subtitles() + captions() + variants(Sound::kAac);
    if (title_.audio_streams() > title_.audio_tracks.size()) text += variants(Sound::kOriginal);
    for (const VariantIndex index : variants_on_offer(title_)) {
      const Title& variant = variants_[index];
      text += fmt::format("#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH={:.0f},CODECS=\"{}\"{},{}\n",
                          1000 * peak_kbps(variant, kbps_, kKeyFrames), codec_string(variant.video),
                          size_and_range_of(variant.video),
                          uri_attribute({Resource::Kind::kPlaylist, kKeyFrames, 0, form_, index}));
    }
    return text;
  }

 private:
  // A title with Dolby sound has variants of each kind, and a player takes one that it decodes.
  enum class Sound : std::uint8_t { kAac, kOriginal };

  std::string uri(Resource playlist) const {
    playlist.form = form_;
    return fmt::format("{}/{}?start={:.3f}{}", folder_, playlist.file_name(), start_.position,
                       start_.trim ? "&trim=1" : "");
  }
  std::string uri_attribute(const Resource& playlist) const {
    return fmt::format("URI=\"{}\"", uri(playlist));
  }

  std::string variants(Sound sound) const {
    const char* group = sound == Sound::kAac ? "aac" : "original";
    std::string members;
    std::set<std::string> sound_codecs;
    Namer namer("Audio");
    for (std::size_t track = 0; track < title_.audio_tracks.size(); ++track) {
      AudioTraits traits = title_.audio(track);
      const std::size_t stream = sound == Sound::kAac ? title_.aac_stream(track) : track;
      if (stream != track) traits = {AudioCodec::kAac, 2, traits.role};
      const Rendition rendition =
          form_.is_mp4() ? cmaf::rendition_of_audio(stream) : rendition_of_audio(title_, stream);
      sound_codecs.insert(name_of(traits.codec));
      const std::string remark =
          traits.role == AudioRole::kMain ? "" : fmt::format(" ({})", role_name(traits.role));
      members += fmt::format("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{}\",{}", group,
                             namer.next(title_.audio_tracks[track], remark));
      if (track == 0 || may_be_taken_unasked(traits.role)) members += ",AUTOSELECT=YES";
      if (track == 0) members += ",DEFAULT=YES";
      members += characteristics_of(traits.role);
      if (traits.channels > 0) members += fmt::format(",CHANNELS=\"{}\"", traits.channels);
      if (rendition != kMainRendition) {
        members += "," + uri_attribute({Resource::Kind::kPlaylist, rendition});
      }
      members += '\n';
    }
    const bool has_group = title_.audio_streams() > (form_.is_mp4() ? 0 : 1);
    std::string text = has_group ? members : "";
    for (const VariantIndex index : variants_on_offer(title_)) {
      const Title& variant = variants_[index];
      std::set<std::string> codecs = sound_codecs;
      codecs.insert(codec_string(variant.video));
      text += fmt::format(
          "#EXT-X-STREAM-INF:BANDWIDTH={:.0f},CODECS=\"{}\",FRAME-RATE={:.3f}{}{}{}{}\n{}\n",
          1000 * peak_kbps(variant, kbps_, kMainRendition), absl::StrJoin(codecs, ","),
          1 / title_.timeline.time_of(1), size_and_range_of(variant.video),
          has_group ? fmt::format(",AUDIO=\"{}\"", group) : "",
          subtitles().empty() ? "" : ",SUBTITLES=\"text\"",
          captions().empty() ? "" : ",CLOSED-CAPTIONS=\"cc\"",
          uri({Resource::Kind::kPlaylist, kMainRendition, 0, form_, index}));
    }
    return text;
  }

  std::string subtitles() const {
    std::string members;
    Namer namer("Subtitles");
    for (Rendition track = 0; track < std::ssize(title_.subtitles); ++track) {
      const auto& [language, forced, hearing_impaired, commentary, service] =
          title_.subtitles[track];
      if (!service.empty()) continue;
      const std::string remark = std::string(forced ? " (forced)" : "") +
                                 (hearing_impaired ? " (SDH)" : "") +
                                 (commentary ? " (commentary)" : "");
      members += fmt::format("#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"text\",{},",
                             namer.next(language, remark));
      if (!commentary) members += "AUTOSELECT=YES,";
      if (forced) members += "FORCED=YES,";
      if (hearing_impaired) {
        members +=
            "CHARACTERISTICS=\"public.accessibility.transcribes-spoken-dialog,"
            "public.accessibility.describes-music-and-sound\",";
      }
      members += uri_attribute({Resource::Kind::kSubtitlePlaylist, track}) + '\n';
    }
    return members;
  }

  // With none, the playlist does not say NONE: a title of 3.0.0 may have captions off the record.
  std::string captions() const {
    std::string members;
    for (const std::string& service : title_.captions.names()) {
      members += fmt::format(
          "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"cc\",NAME=\"{0}\",INSTREAM-ID=\"{0}\"{1}\n",
          service, members.empty() ? ",AUTOSELECT=YES" : "");
    }
    return members;
  }

  const Title& title_;
  std::vector<Title> variants_;
  double kbps_;
  std::string_view folder_;
  Start start_;
  Form form_;
};

}  // namespace

std::string master_playlist(const Title& title, double kbps, std::string_view folder, Start start,
                            Form form) {
  return MasterPlaylist(title, kbps, folder, start, form.is_mp4() ? Form::mp4_of(title) : form)
      .text();
}

}  // namespace kvod::gateway::hls
