#include "client/gateway/hls/playlist.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "film/media/ts/muxer.h"

namespace kvod::gateway::hls {
namespace {

constexpr Seconds kShortestSegment = 0.9;
constexpr const char* kKeyFramesName = "key";
constexpr std::string_view kSubtitlesName = "text";

std::optional<std::int32_t> parse_index(const std::string& text) {
  std::int32_t index = 0;
  return absl::SimpleAtoi(text, &index) && index >= 0 ? std::optional(index) : std::nullopt;
}

std::string name_of(Rendition rendition) {
  return rendition == kKeyFrames ? kKeyFramesName : std::to_string(rendition);
}

std::string head_of_playlist(Seconds longest_segment, SegmentIndex first) {
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{:.0f}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n",
      std::max(1.0, std::ceil(longest_segment - 0.4)), first);
}

}  // namespace

Segments::Segments(const Timeline& timeline)
    : timeline_(timeline),
      blocks_each_(static_cast<BlockIndex>(std::ceil(kShortestSegment / timeline.block_length()))) {
}

SegmentIndex Segments::at(Seconds position) const {
  const FrameIndex frame = timeline_.frame_at(std::clamp(position, 0.0, timeline_.length()));
  return of_block(timeline_.block_of(std::min(frame, timeline_.frames - 1)));
}

BlockIndex Segments::first_block(SegmentIndex segment) const {
  return std::min(segment * blocks_each_, timeline_.blocks());
}

Seconds Segments::start_of(SegmentIndex segment) const {
  return std::min(timeline_.start_of(first_block(segment)), timeline_.length());
}

std::optional<Resource> Resource::parse(std::string_view file_name) {
  if (file_name == "index.m3u8") return Resource{};
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(file_name), absl::ByAnyChar("-."));
  if (parts.size() == 2 && parts[0].starts_with(kSubtitlesName)) {
    const auto track = parse_index(parts[0].substr(kSubtitlesName.size()));
    if (!track || (parts[1] != "vtt" && parts[1] != "m3u8")) return std::nullopt;
    return Resource{parts[1] == "vtt" ? Kind::kSubtitles : Kind::kSubtitlePlaylist, *track};
  }
  const auto rendition = parts[0] == kKeyFramesName ? kKeyFrames : parse_index(parts[0]);
  if (!rendition) return std::nullopt;
  if (parts.size() == 2 && parts[1] == "m3u8") return Resource{Kind::kPlaylist, *rendition};
  const auto segment = parts.size() == 3 && parts[2] == "ts" ? parse_index(parts[1]) : std::nullopt;
  return segment ? std::optional(Resource{Kind::kSegment, *rendition, *segment}) : std::nullopt;
}

std::string Resource::file_name() const {
  switch (kind) {
    case Kind::kPlaylist:
      return name_of(rendition) + ".m3u8";
    case Kind::kSegment:
      return fmt::format("{}-{}.ts", name_of(rendition), segment);
    case Kind::kSubtitlePlaylist:
      return fmt::format("{}{}.m3u8", kSubtitlesName, rendition);
    case Kind::kSubtitles:
      return fmt::format("{}{}.vtt", kSubtitlesName, rendition);
    default:
      return "index.m3u8";
  }
}

bool Resource::exists_in(const Title& title) const {
  if (kind == Kind::kSubtitlePlaylist || kind == Kind::kSubtitles) {
    return rendition < std::ssize(title.subtitles);
  }
  return (rendition <= kMainRendition || std::cmp_less(rendition, title.audio_streams())) &&
         segment < Segments(title.timeline).count();
}

std::string Start::tag() const {
  if (trim || position <= 0) return "";
  return fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", position);
}

std::string media_playlist(const Title& title, Rendition rendition, Start start) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  std::string text = head_of_playlist(segments.usual_length(), first);
  if (rendition == kKeyFrames) text += "#EXT-X-I-FRAMES-ONLY\n";
  text += start.tag();
  for (SegmentIndex segment = first; segment < segments.count(); ++segment) {
    fmt::format_to(std::back_inserter(text), "#EXTINF:{:.6f},\n{}\n",
                   segments.start_of(segment + 1) - segments.start_of(segment),
                   Resource{Resource::Kind::kSegment, rendition, segment}.file_name());
  }
  return text + "#EXT-X-ENDLIST\n";
}

std::string subtitle_playlist(const Title& title, Rendition track) {
  const Seconds length = title.timeline.length();
  return fmt::format("{}#EXTINF:{:.6f},\n{}\n#EXT-X-ENDLIST\n", head_of_playlist(length, 0), length,
                     Resource{Resource::Kind::kSubtitles, track}.file_name());
}

// The header ties the cues' times to the picture's timestamps (RFC 8216, 3.5).
std::string subtitle_segment(std::string_view webvtt) {
  return fmt::format("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{},LOCAL:00:00:00.000{}",
                     media::ts::Muxer::kDelay,
                     webvtt.substr(std::min(webvtt.find('\n'), webvtt.size())));
}

}  // namespace kvod::gateway::hls
