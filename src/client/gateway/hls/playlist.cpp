#include "client/gateway/hls/playlist.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "client/gateway/hls/cmaf.h"
#include "film/media/ts/muxer.h"
#include "film/media/webvtt.h"

namespace kvod::gateway::hls {
namespace {

constexpr const char* kKeyFramesName = "key";
constexpr std::string_view kSubtitlesName = "text";
constexpr std::string_view kMp4Name = "cmaf";
constexpr SegmentIndex kSegmentsOfSubtitles = 4;

std::optional<std::int32_t> parse_index(const std::string& text) {
  std::int32_t index = 0;
  return absl::SimpleAtoi(text, &index) && index >= 0 ? std::optional(index) : std::nullopt;
}

std::string name_of(Rendition rendition) {
  return rendition == kKeyFrames ? kKeyFramesName : std::to_string(rendition);
}

std::string head_of_playlist(Form form, Seconds longest_segment, SegmentIndex first,
                             bool grows = false) {
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-PLAYLIST-TYPE:{}\n#EXT-X-TARGETDURATION:{:.0f}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n",
      form.is_mp4() ? 6 : 4, grows ? "EVENT" : "VOD",
      std::max(1.0, std::ceil(longest_segment - 0.4)), first);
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

const char* segment_extension(Form form) { return form.is_mp4() ? "m4s" : "ts"; }

std::optional<Resource> parse_in_variant(std::string_view file_name, Form form) {
  using Kind = Resource::Kind;
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(file_name), absl::ByAnyChar("-."));
  if (parts.size() > 1 && parts[0].starts_with(kSubtitlesName)) {
    const auto track = parse_index(parts[0].substr(kSubtitlesName.size()));
    if (!track || parts.size() > 3) return std::nullopt;
    if (parts.size() == 2 && parts[1] == "m3u8") {
      return {{Kind::kSubtitlePlaylist, *track, 0, form}};
    }
    const auto first = parts.size() == 2 ? kWholeTrack : parse_index(parts[1]);
    if (!first || parts.back() != "vtt") return std::nullopt;
    return {{Kind::kSubtitles, *track, *first, form}};
  }
  const auto rendition = parts[0] == kKeyFramesName ? kKeyFrames : parse_index(parts[0]);
  if (!rendition) return std::nullopt;
  if (parts.size() == 2) {
    if (parts[1] == "m3u8") return {{Kind::kPlaylist, *rendition, 0, form}};
    if (form.is_mp4() && parts[1] == "mp4") return {{Kind::kHeader, *rendition, 0, form}};
    if (form.is_mp4() && parts[1] == "key") return {{Kind::kKey, *rendition, 0, form}};
  }
  if (parts.size() != 3 || parts[2] != segment_extension(form)) return std::nullopt;
  const auto segment = parse_index(parts[1]);
  if (!segment) return std::nullopt;
  return {{Kind::kSegment, *rendition, *segment, form}};
}

std::optional<Resource> parse_in_form(std::string_view file_name, Form form) {
  if (!file_name.starts_with('v')) return parse_in_variant(file_name, form);
  const auto [number, rest] = std::pair<std::string, std::string>(
      absl::StrSplit(std::string(file_name.substr(1)), absl::MaxSplits('_', 1)));
  const auto variant = parse_index(number);
  std::optional<Resource> resource = parse_in_variant(rest, form);
  if (!variant || !resource || !resource->is_of_pictures()) return std::nullopt;
  resource->variant = *variant;
  return resource;
}

// The tags that lead a player to a rendition's header and keys.
std::string mp4_tags(const Title& title, Rendition rendition, Form form, VariantIndex variant) {
  std::string tags;
  if (const std::optional<Protection>& protection = title.protection) {
    const ContentKey& key = cmaf::key_of(*protection, rendition);
    for (const DrmSystem& system : key.systems) {
      if (!system.hls_key.empty()) tags += fmt::format("#EXT-X-KEY:{}\n", system.hls_key);
    }
    if (protection->licensor == Protection::Licensor::kGatewayToo) {
      tags += fmt::format("#EXT-X-KEY:METHOD={},URI=\"{}\",KEYFORMAT=\"identity\"\n",
                          protection->hls_method(),
                          Resource{Resource::Kind::kKey, rendition, 0, form}.file_name());
    }
  }
  return fmt::format("{}#EXT-X-MAP:URI=\"{}\"\n", tags,
                     Resource{Resource::Kind::kHeader, rendition, 0, form, variant}.file_name());
}

}  // namespace

std::vector<VariantIndex> variants_on_offer(const Title& title) {
  if (title.variants.empty()) return {0};
  std::vector<VariantIndex> whole;
  for (VariantIndex index = 0; const Variant& variant : title.variants) {
    if (!variant.is_lost) whole.push_back(index);
    ++index;
  }
  return whole;
}

std::vector<Title> variants_of(const Title& title) {
  std::vector<Title> all(std::max<std::size_t>(1, title.variants.size()), title);
  for (std::size_t each = 0; each < title.variants.size(); ++each) {
    all[each].become(title.variants[each]);
  }
  return all;
}

Segments::Segments(const Timeline& timeline)
    : timeline_(timeline), blocks_each_(timeline.blocks_in_segment()) {}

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

// A secret may be corrected under its old id, so it counts too. A CRC would give away bits of it.
Form Form::mp4_of(const Title& title) {
  if (!title.protection) return {Container::kMp4};
  Bytes all{raw(title.protection->scheme)};
  for (const ContentKey& key : title.protection->keys) {
    for (const Uuid& part : {key.id, key.constant_iv, key.secret}) {
      std::ranges::copy(part, std::back_inserter(all));
    }
  }
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(all.data(), all.size(), digest.data());
  return {Container::kMp4, boost::endian::load_big_u32(digest.data()) | 1};
}

std::optional<Resource> Resource::parse(std::string_view file_name) {
  Form form{Form::Container::kMp4};
  if (file_name == "index.m3u8") return Resource{};
  if (file_name == "cmaf.m3u8") return Resource{.form = form};
  if (file_name == "manifest.mpd") return Resource{.kind = Kind::kManifest, .form = form};
  if (!file_name.starts_with(kMp4Name)) return parse_in_form(file_name, {});
  const auto [checksum, rest] = std::pair<std::string, std::string>(
      absl::StrSplit(std::string(file_name.substr(kMp4Name.size())), absl::MaxSplits('_', 1)));
  return absl::SimpleAtoi(checksum, &form.checksum) ? parse_in_form(rest, form) : std::nullopt;
}

std::string Resource::file_name() const {
  const std::string prefix = form.is_mp4() ? fmt::format("{}{}_", kMp4Name, form.checksum) : "";
  const std::string film =
      prefix + (variant > 0 ? fmt::format("v{}_", variant) : "") + name_of(rendition);
  const std::string text = fmt::format("{}{}{}", prefix, kSubtitlesName, rendition);
  switch (kind) {
    case Kind::kPlaylist:
      return film + ".m3u8";
    case Kind::kSegment:
      return fmt::format("{}-{}.{}", film, segment, segment_extension(form));
    case Kind::kHeader:
      return film + ".mp4";
    case Kind::kKey:
      return film + ".key";
    case Kind::kSubtitlePlaylist:
      return text + ".m3u8";
    case Kind::kSubtitles:
      return segment == kWholeTrack ? text + ".vtt" : fmt::format("{}-{}.vtt", text, segment);
    case Kind::kManifest:
      return "manifest.mpd";
    default:
      return form.is_mp4() ? "cmaf.m3u8" : "index.m3u8";
  }
}

bool Resource::exists_in(const Title& title) const {
  const bool may_yet = kind == Kind::kSegment && title.timeline.extent.is_planned;
  if (segment >= Segments(title.timeline).count() && !may_yet) return false;
  if (variant > 0 && variant >= std::ssize(title.variants)) return false;
  if (kind == Kind::kSubtitlePlaylist || kind == Kind::kSubtitles) {
    return rendition < std::ssize(title.subtitles);
  }
  return rendition <= kMainRendition ||
         std::cmp_less(rendition, title.audio_streams() + (form.is_mp4() ? 1 : 0));
}

std::string Start::tag() const {
  if (!recorded && (trim || position <= 0)) return "";
  return fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", trim ? 0 : position);
}

std::string media_playlist(const Title& title, Rendition rendition, Start start, Form form,
                           VariantIndex variant) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  std::string text =
      head_of_playlist(form, segments.usual_length(), first, start.recorded.has_value());
  if (rendition == kKeyFrames) text += "#EXT-X-I-FRAMES-ONLY\n";
  if (form.is_mp4()) text += mp4_tags(title, rendition, form, variant);
  return text + start.tag() +
         list_segments(segments, {Resource::Kind::kSegment, rendition, first, form, variant}, 1,
                       start.recorded.value_or(segments.count()));
}

std::string subtitle_playlist(const Title& title, Rendition track, Start start, Form form) {
  const Segments segments(title.timeline);
  const SegmentIndex first = start.trim ? segments.at(start.position) : 0;
  return head_of_playlist(form, kSegmentsOfSubtitles * segments.usual_length(), first) +
         start.tag() +
         list_segments(segments, {Resource::Kind::kSubtitles, track, first, form},
                       kSegmentsOfSubtitles, segments.count());
}

// RFC 8216, 3.5: the header ties the cues' times to the picture's timestamps, and a cue is whole in
// every segment that it reaches into.
std::string subtitle_segment(std::string_view webvtt, const Timeline& timeline, SegmentIndex first,
                             Form form) {
  const Segments segments(timeline);
  const bool whole = first == kWholeTrack;
  return fmt::format("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{},LOCAL:00:00:00.000\n{}",
                     form.is_mp4() ? 0 : media::ts::Muxer::kDelay,
                     media::cues_between(webvtt, whole ? 0 : segments.start_of(first),
                                         segments.start_of(whole ? segments.count()
                                                                 : first + kSegmentsOfSubtitles)));
}

}  // namespace kvod::gateway::hls
