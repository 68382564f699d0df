#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

// What is known of a film's pictures, sound, subtitles and captions.
namespace kvod {

// The numbers of both are stored, and travel on the wire.
enum class VideoCodec : std::uint8_t { kH264 = 0, kHevc = 1 };
enum class DynamicRange : std::uint8_t { kSdr = 0, kPq = 1, kHlg = 2 };

struct VideoTraits {
  VideoCodec codec = VideoCodec::kH264;
  int width = 0;  // 0 if the size is not known; it is then at most HD
  int height = 0;
  bool ten_bits = false;
  DynamicRange range = DynamicRange::kSdr;

  // Either way up, and with the 8 lines that some encoders do not crop.
  bool is_beyond_hd() const {
    return std::max(width, height) > 1920 || std::min(width, height) > 1088;
  }

  // The store and the wire each have such a message.
  template <typename Message>
  static VideoTraits read(const Message& in) {
    return {static_cast<VideoCodec>(in.codec()), in.width(), in.height(), in.ten_bits(),
            static_cast<DynamicRange>(in.range())};
  }
  template <typename Message>
  void write(Message& out) const {
    out.set_codec(static_cast<std::uint32_t>(codec));
    out.set_width(width);
    out.set_height(height);
    out.set_ten_bits(ten_bits);
    out.set_range(static_cast<std::uint32_t>(range));
  }

  bool operator==(const VideoTraits&) const = default;
};

inline const char* codec_name(VideoCodec codec) {
  return codec == VideoCodec::kHevc ? "hevc" : "h264";
}

// As in RFC 6381, with the highest profile and level that ingest allows such pictures. Players use
// it only to see whether they could play the film, and read the true values from the stream.
inline std::string codec_string(const VideoTraits& video) {
  const bool large = video.is_beyond_hd();
  if (video.codec == VideoCodec::kH264) return large ? "avc1.640034" : "avc1.64002a";
  return std::string(video.ten_bits ? "hvc1.2.4" : "hvc1.1.6") + (large ? ".L153.B0" : ".L123.B0");
}

// As HLS calls them.
inline const char* range_name(DynamicRange range) {
  if (range == DynamicRange::kPq) return "PQ";
  return range == DynamicRange::kHlg ? "HLG" : "SDR";
}

// What a box or its player can show beyond 8-bit H.264 in HD, which every box can.
struct VideoSupport {
  bool hevc = false;  // in the Main and Main 10 profiles
  bool uhd = false;
  bool hdr = false;

  static constexpr VideoSupport all() { return {true, true, true}; }
  static VideoSupport least_for(const VideoTraits& video) {
    return {video.codec == VideoCodec::kHevc, video.is_beyond_hd(),
            video.range != DynamicRange::kSdr};
  }

  // In words for a viewer. Empty if it can show those pictures.
  std::string_view lacks_for(const VideoTraits& video) const {
    if (video.codec == VideoCodec::kHevc && !hevc) return "HEVC";
    if (video.is_beyond_hd() && !uhd) return "pictures larger than HD";
    return video.range != DynamicRange::kSdr && !hdr ? "HDR" : "";
  }
};

// The numbers are stored, and travel on the wire.
enum class AudioCodec : std::uint8_t { kAac = 0, kAc3 = 1, kEac3 = 2 };

// What a track is for. These numbers too are stored, and travel on the wire.
enum class AudioRole : std::uint8_t {
  kMain = 0,       // the film's own sound, or a dub
  kDescribed = 1,  // says what is on the screen, for those who cannot see it
  kCommentary = 2,
  kClearSpeech = 3,  // for the hard of hearing
  kNoDialogue = 4,   // music and effects, or a backing for karaoke
};

inline constexpr std::array kAudioRoleNames{"main", "described", "commentary", "clear speech",
                                            "no dialogue"};

inline const char* role_name(AudioRole role) {
  return kAudioRoleNames.at(static_cast<std::size_t>(role));
}

struct AudioTraits {
  AudioCodec codec = AudioCodec::kAac;
  int channels = 0;  // 0 if that is not known
  AudioRole role = AudioRole::kMain;

  // The store and the wire each have such a message. Its `described` is older than its `role`, and
  // is all that a box of 3.0.0 reads.
  template <typename Message>
  static AudioTraits read(const Message& in) {
    const auto known = std::min<std::size_t>(in.role(), kAudioRoleNames.size() - 1);
    return {static_cast<AudioCodec>(in.codec()), in.channels(),
            in.described() ? AudioRole::kDescribed : static_cast<AudioRole>(known)};
  }
  template <typename Message>
  void write(Message& out) const {
    out.set_codec(static_cast<std::uint32_t>(codec));
    out.set_channels(channels);
    out.set_described(role == AudioRole::kDescribed);
    if (!out.described()) out.set_role(static_cast<std::uint32_t>(role));
  }

  bool operator==(const AudioTraits&) const = default;
};

struct SubtitleTrack {
  std::string language;
  bool forced = false;  // shown unasked, as it translates only signs and foreign speech
  bool hearing_impaired = false;
  bool commentary = false;
  std::string caption_service;  // such as "CC1", if this is a copy for players with no decoder

  bool operator==(const SubtitleTrack&) const = default;
};

// The closed captions that ride on the pictures. Bit 0 of each mask is its service 1.
struct CaptionServices {
  std::uint32_t cea608 = 0;
  std::uint64_t cea708 = 0;

  // "CC1" to "CC4" and "SERVICE1" to "SERVICE63", as HLS calls them.
  std::vector<std::string> names() const {
    std::vector<std::string> found;
    for (int bit = 0; bit < 4; ++bit) {
      if ((cea608 >> bit & 1) != 0) found.push_back("CC" + std::to_string(bit + 1));
    }
    for (int bit = 0; bit < 63; ++bit) {
      if ((cea708 >> bit & 1) != 0) found.push_back("SERVICE" + std::to_string(bit + 1));
    }
    return found;
  }

  bool operator==(const CaptionServices&) const = default;
};

}  // namespace kvod
