#include "film/ingest/read/cues.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <span>

namespace kvod::ingest {
namespace {

constexpr Seconds kUsualCue = 4;  // for one that gives no length

using Styles = std::set<std::string>;

std::string name_of_style(absl::string_view field) {
  return std::string(absl::StripPrefix(absl::StripAsciiWhitespace(field), "*"));
}

// A line "Format:" names the fields of the lines "Style:" that follow it.
Styles italic_styles_in(absl::string_view header) {
  Styles styles;
  std::size_t italic = SIZE_MAX;
  for (absl::string_view line : absl::StrSplit(header, '\n')) {
    const bool is_format = absl::ConsumePrefix(&line, "Format:");
    if (!is_format && !absl::ConsumePrefix(&line, "Style:")) continue;
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ',');
    if (is_format) {
      const auto is_italic = [](absl::string_view field) {
        return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(field), "Italic");
      };
      italic = std::ranges::find_if(fields, is_italic) - fields.begin();
    } else if (int value = 0;
               italic < fields.size() && absl::SimpleAtoi(fields[italic], &value) && value != 0) {
      styles.insert(name_of_style(fields[0]));
    }
  }
  return styles;
}

// The state that the overrides of ASS, such as {\i1\pos(5,5)}, leave.
struct Style {
  const Styles& italic_styles;
  bool line_is_italic = false;
  bool italic = line_is_italic;
  bool drawing = false;  // what follows is an outline's coordinates

  // Whatever comes before the first backslash is a note.
  void apply(absl::string_view braced) {
    braced.remove_prefix(std::min(braced.find('\\'), braced.size()));
    for (const absl::string_view tag : absl::StrSplit(braced, '\\', absl::SkipEmpty())) {
      int value = 0;
      if (tag == "r" || tag == "i") {
        italic = line_is_italic;
      } else if (tag[0] == 'r') {
        italic = italic_styles.contains(name_of_style(tag.substr(1)));
      } else if (absl::SimpleAtoi(tag.substr(1), &value)) {
        if (tag[0] == 'i') italic = value != 0;
        if (tag[0] == 'p') drawing = value != 0;
      }
    }
  }
};

// Where the next hidden part begins. Other formats' own braces are text.
std::size_t find_brace(absl::string_view text, bool is_ass) {
  std::size_t at = text.find(is_ass ? "{" : "{\\");
  while (is_ass && at != text.npos && at > 0 && text[at - 1] == '\\') at = text.find('{', at + 1);
  return at;
}

std::string escaped(absl::string_view text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"},
                                    {"<", "&lt;"},
                                    {">", "&gt;"},
                                    {"\r", ""},
                                    {"\\N", "\n"},
                                    {"\\n", " "},
                                    {"\\h", "&nbsp;"},
                                    {"\\{", "{"},
                                    {"\\}", "}"}});
}

// FFmpeg turns every format into the events of ASS, whose text follows eight other fields. Its own
// WebVTT encoder escapes nothing, so a "<" or a blank line would lose the rest of a cue.
std::string text_of(const char* event, bool is_ass, const Styles& italic_styles) {
  constexpr std::size_t kStyle = 2;
  constexpr std::size_t kText = 8;
  const std::vector<absl::string_view> fields = absl::StrSplit(event, absl::MaxSplits(',', kText));
  std::string text;
  if (fields.size() <= kText) return text;
  Style style{italic_styles, italic_styles.contains(name_of_style(fields[kStyle]))};
  for (absl::string_view rest = fields[kText]; !rest.empty();) {
    const std::size_t open = find_brace(rest, is_ass);
    const std::size_t close = rest.find('}', open);
    const std::string words = escaped(rest.substr(0, close == rest.npos ? close : open));
    if (!style.drawing && !words.empty()) text += style.italic ? "<i>" + words + "</i>" : words;
    if (close == rest.npos) break;
    style.apply(rest.substr(open + 1, close - open - 1));
    rest.remove_prefix(close + 1);
  }
  return absl::StrJoin(absl::StrSplit(text, '\n', absl::SkipWhitespace()), "\n");
}

std::string webvtt_time(Seconds time) {
  const std::int64_t ms = std::llround(time * 1000);
  return fmt::format("{:02}:{:02}:{:02}.{:03}", ms / 3'600'000, ms / 60'000 % 60, ms / 1000 % 60,
                     ms % 1000);
}

}  // namespace

bool CueDecoder::reads(const AVStream& stream) {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream.codecpar->codec_id);
  // A track of line-21 captions is text too, but its packets are keystrokes and not cues.
  return codec != nullptr && (codec->props & AV_CODEC_PROP_TEXT_SUB) != 0 &&
         codec->type == AVMEDIA_TYPE_SUBTITLE && codec->id != AV_CODEC_ID_EIA_608;
}

CueDecoder::CueDecoder(const AVStream& stream)
    : unit_(stream.time_base),
      decoder_(stream),
      is_ass_(stream.codecpar->codec_id == AV_CODEC_ID_ASS ||
              stream.codecpar->codec_id == AV_CODEC_ID_SSA) {
  if (!decoder_.works()) return;
  const AVCodecContext& codec = decoder_.codec();
  italic_styles_ = italic_styles_in({reinterpret_cast<const char*>(codec.subtitle_header),
                                     static_cast<std::size_t>(codec.subtitle_header_size)});
}

bool CueDecoder::decode(const AVPacket& packet, Cues& cues) {
  AVSubtitle subtitle{};
  if (packet.pts == AV_NOPTS_VALUE || !decoder_.decode(packet, subtitle)) return false;
  const Stamp stamp{seconds(packet.pts, unit_),
                    packet.duration > 0 ? seconds(packet.duration, unit_) : kUsualCue, packet.pos};
  for (const AVSubtitleRect* part : std::span(subtitle.rects, subtitle.num_rects)) {
    std::string text = part->ass != nullptr ? text_of(part->ass, is_ass_, italic_styles_) : "";
    if (!text.empty()) cues.push_back({stamp, std::move(text)});
  }
  avsubtitle_free(&subtitle);
  return true;
}

std::string to_webvtt(Cues cues, Seconds length) {
  std::ranges::stable_sort(cues, {}, [](const Cue& cue) { return cue.stamp.time; });
  std::string webvtt = "WEBVTT\n";
  for (const auto& [stamp, text] : cues) {
    const Seconds start = stamp.time;
    const Seconds end = stamp.end();
    if (end <= 0 || start >= length) continue;
    webvtt += fmt::format("\n{} --> {}\n{}\n", webvtt_time(std::max(start, 0.0)),
                          webvtt_time(std::min(end, length)), text);
  }
  return webvtt;
}

}  // namespace kvod::ingest
