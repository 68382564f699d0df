#include "client/gateway/hls/playlist.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "film/media/ts/muxer.h"
#include "film/media/webvtt.h"

namespace kvod::gateway::hls {
namespace {

constexpr Seconds kShortestSegment = 0.9;
constexpr const char* kKeyFramesName = "key";
constexpr std::string_view kSubtitlesName = "text";
constexpr SegmentIndex kSegmentsOfSubtitles = 4;

std::optional<std::int32_t> parse_index(const std::string& text) {
  std::int32_t index = 0;
  return absl::SimpleAtoi(text, &index) && index >= 0 ? std::optional(index) : std::nullopt;
}

std::string name_of(Rendition rendition) {
  return rendition == kKeyFrames ? kKeyFramesName : std::to_string(rendition);
}

std::string head_of_playlist(Seconds longest_segment, SegmentIndex first, bool grows = false) {
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:{}\n#EXT-X-TARGETDURATION:{:.0f}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n",
      grows ? "EVENT" : "VOD", std::max(1.0, std::ceil(longest_segment - 0.4)), first);
}

// Each file spans `span` of the picture's segments, from the first one on.
std::string list_segments(const Segments& segments, Resource first, SegmentIndex span,
                          SegmentIndex until) {
  std::string text;
  for (Resource file = first; file.segment < until; file.segment += span) {
    fmt::format_to(std::back_inserter(text), "#EXTINF:{:.6f},\n{}\n",
                   segments.start_of(file.segment + span) - segments.start_of(file.segment),
                   file.file_name());
  }
  return until < segments.count() ? text : text + "#EXT-X-ENDLIST\n";
}

}  // namespace

Segments::Segments(const Timeline& timeline)
    : timeline_(timeline),
      blocks_each_(static_cast<BlockIndex>(std::ceil(kShortestSegment / timeline.block_length()))) {
}

SegmentIndex Segments::at(Seconds position) const {
  const FrameIndex frame = timeline_.frame_at(std::clamp(position, 0.0, timeline_.length()));
  return of_block(timeline_.block_of(std::min(frame, timeline_.extent.last())));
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
  if (parts.size() > 1 && parts[0].starts_with(kSubtitlesName)) {
    const auto track = parse_index(parts[0].substr(kSubtitlesName.size()));
    if (!track || parts.size() > 3) return std::nullopt;
    if (parts.size() == 2 && parts[1] == "m3u8") return Resource{Kind::kSubtitlePlaylist, *track};
    const auto first = parts.size() == 2 ? kWholeTrack : parse_index(parts[1]);
    if (!first || parts.back() != "vtt") return std::nullopt;
    return Resource{Kind::kSubtitles, *track, *first};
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
      return segment == kWholeTrack
                 ? fmt::format("{}{}.vtt", kSubtitlesName, rendition)
                 : fmt::format("{}{}-{}.vtt", kSubtitlesName, rendition, segment);
    default:
      return "index.m3u8";
  }
}

bool Resource::exists_in(const Title& title) const {
  if (kind == Kind::kSubtitlePlaylist || kind == Kind::kSubtitles) {
    return rendition < std::ssize(title.subtitles) && segment < Segments(title.timeline).count();
  }
  return (rendition <= kMainRendition || std::cmp_less(rendition, title.audio_streams())) &&
         segment < Segments(title.timeline).count();
}

std::string Start::tag() const {
  if (!recorded && (trim || position <= 0)) return "";
  return fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", trim ? 0 : position);
}

std::string media_playlist(const Title& title, Rendition rendition, Start start) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  std::string text = head_of_playlist(segments.usual_length(), first, start.recorded.has_value());
  if (rendition == kKeyFrames) text += "#EXT-X-I-FRAMES-ONLY\n";
  return text + start.tag() +
         list_segments(segments, {Resource::Kind::kSegment, rendition, first}, 1,
                       start.recorded.value_or(segments.count()));
}

std::string subtitle_playlist(const Title& title, Rendition track, Start start) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  return head_of_playlist(kSegmentsOfSubtitles * segments.usual_length(), first) + start.tag() +
         list_segments(segments, {Resource::Kind::kSubtitles, track, first}, kSegmentsOfSubtitles,
                       segments.count());
}

// RFC 8216, 3.5: the header ties the cues' times to the picture's timestamps, and a cue is whole in
// every segment that it reaches into.
std::string subtitle_segment(std::string_view webvtt, const Timeline& timeline,
                             SegmentIndex first) {
  const Segments segments(timeline);
  const bool whole = first == kWholeTrack;
  return fmt::format(
      "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{},LOCAL:00:00:00.000\n{}", media::ts::Muxer::kDelay,
      media::cues_between(
          webvtt, whole ? 0 : segments.start_of(first),
          segments.start_of(whole ? segments.count() : first + kSegmentsOfSubtitles)));
}

}  // namespace kvod::gateway::hls
