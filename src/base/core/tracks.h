#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

// What is known of a film's sound, subtitles and captions.
namespace kvod {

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
