#include "client/gateway/hls/playlist.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

namespace kvod::gateway::hls {
namespace {

constexpr Seconds kShortestSegment = 0.9;
constexpr const char* kKeyFramesName = "key";

std::optional<std::int32_t> parse_index(const std::string& text) {
  std::int32_t index = 0;
  return absl::SimpleAtoi(text, &index) && index >= 0 ? std::optional(index) : std::nullopt;
}

std::string name_of(Rendition rendition) {
  return rendition == kKeyFrames ? kKeyFramesName : std::to_string(rendition);
}

std::string start_tag(Seconds offset) {
  return offset > 0 ? fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", offset) : "";
}

std::string audio_tag(const Title& title, Rendition track, const std::string& uri) {
  // A film's own text must not break out of the quotes.
  std::string language = title.audio_tracks[track];
  std::erase_if(language,
                [](char letter) { return !absl::ascii_isalnum(letter) && letter != '-'; });
  const bool known = !language.empty() && language != "und";
  return fmt::format(
      "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=\"Audio {}{}\",{}AUTOSELECT=YES,{}\n",
      track + 1, known ? fmt::format(" ({})", language) : "",
      known ? fmt::format("LANGUAGE=\"{}\",", language) : "",
      track == kMainRendition ? "DEFAULT=YES" : fmt::format("URI=\"{}\"", uri));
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
  const auto rendition = parts[0] == kKeyFramesName ? kKeyFrames : parse_index(parts[0]);
  if (!rendition) return std::nullopt;
  if (parts.size() == 2 && parts[1] == "m3u8") return Resource{Kind::kPlaylist, *rendition};
  const auto segment = parts.size() == 3 && parts[2] == "ts" ? parse_index(parts[1]) : std::nullopt;
  return segment ? std::optional(Resource{Kind::kSegment, *rendition, *segment}) : std::nullopt;
}

bool Resource::exists_in(const Title& title) const {
  return (rendition <= kMainRendition || rendition < std::ssize(title.audio_tracks)) &&
         segment < Segments(title.timeline).count();
}

std::string master_playlist(const Title& title, double kbps, std::string_view folder, Start start) {
  const auto uri = [&](Rendition rendition) {
    return fmt::format("{}/{}.m3u8?start={:.3f}{}", folder, name_of(rendition), start.position,
                       start.trim ? "&trim=1" : "");
  };
  std::string text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  if (!start.trim) text += start_tag(start.position);
  const bool has_choice = title.audio_tracks.size() > 1;
  for (Rendition track = 0; has_choice && track < std::ssize(title.audio_tracks); ++track) {
    text += audio_tag(title, track, uri(track));
  }
  const Timeline& timeline = title.timeline;
  text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={:.0f},FRAME-RATE={:.3f}{}\n{}\n", 1000 * kbps,
                      1 / timeline.time_of(1), has_choice ? ",AUDIO=\"audio\"" : "",
                      uri(kMainRendition));
  // A key frame can be most of its block.
  const double key_share = timeline.block_length() / Segments(timeline).usual_length();
  return text + fmt::format("#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH={:.0f},URI=\"{}\"\n",
                            1000 * kbps * key_share, uri(kKeyFrames));
}

std::string media_playlist(const Title& title, Rendition rendition, Start start,
                           const std::set<BlockIndex>& gaps) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{:.0f}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n{}{}",
      std::ceil(segments.usual_length() - 0.4), first,
      rendition == kKeyFrames ? "#EXT-X-I-FRAMES-ONLY\n" : "",
      start.trim ? "" : start_tag(start.position));
  const std::string name = name_of(rendition);
  for (SegmentIndex segment = first; segment < segments.count(); ++segment) {
    const auto gap = gaps.lower_bound(segments.first_block(segment));
    if (gap != gaps.end() && segments.of_block(*gap) == segment) text += "#EXT-X-GAP\n";
    fmt::format_to(std::back_inserter(text), "#EXTINF:{:.6f},\n{}-{}.ts\n",
                   segments.start_of(segment + 1) - segments.start_of(segment), name, segment);
  }
  return text + "#EXT-X-ENDLIST\n";
}

}  // namespace kvod::gateway::hls
