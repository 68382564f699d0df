#include "film/ingest/read/cues.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <bit>
#include <span>
#include <unordered_map>

#include "film/media/webvtt.h"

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

Cues without_repeats(Cues cues) {
  constexpr Seconds kRounding = 0.002;
  std::ranges::stable_sort(cues, {}, [](const Cue& cue) { return cue.stamp.time; });
  Cues kept;
  std::unordered_map<std::string, std::size_t> last_with;
  for (Cue& cue : cues) {
    const auto [last, is_new] = last_with.try_emplace(
        absl::StrReplaceAll(cue.text, {{"<i>", ""}, {"</i>", ""}}), kept.size());
    if (!is_new && cue.stamp.time + kRounding < kept[last->second].stamp.end()) {
      Stamp& shown = kept[last->second].stamp;
      shown.duration = std::max(shown.duration, cue.stamp.end() - shown.time);
    } else {
      last->second = kept.size();
      kept.push_back(std::move(cue));
    }
  }
  return kept;
}

// FFmpeg's decoder of CEA-608. In real time it tells each change of the screen as it happens. That
// would be a cue for every few letters of roll-up captions, so those are told a line at a time.
class CaptionScreen {
 public:
  explicit CaptionScreen(bool real_time)
      : real_time_(real_time),
        codec_(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_EIA_608))) {
    codec_->pkt_timebase = kMicroseconds;
    av::Options options{{"real_time", real_time ? "1" : "0"}};
    av::check(avcodec_open2(codec_.get(), nullptr, options.get()), "read its captions");
  }

  void type(Seconds now, std::uint8_t first, std::uint8_t second) {
    const auto odd = [](std::uint8_t byte) {
      return static_cast<std::uint8_t>(std::popcount(byte) % 2 == 0 ? byte | 0x80 : byte);
    };
    const av::Owned<AVPacket> packet = av::to_packet(Bytes{0xFC, odd(first), odd(second)});
    packet->pts = std::llround(now * AV_TIME_BASE);
    AVSubtitle screen{};
    int changed = 0;
    if (avcodec_decode_subtitle2(codec_.get(), &screen, &changed, packet.get()) < 0) return;
    if (changed != 0) {
      // The hard spaces only place a line on a television's grid.
      const std::string event =
          absl::StrReplaceAll(screen.rects[screen.num_rects - 1]->ass, {{"\\h", ""}});
      Cue told{{seconds(screen.pts, kMicroseconds)}, text_of(event.c_str(), false, {})};
      if (real_time_) told = std::exchange(shown_, {{now}, told.text});
      told.stamp.duration = now - told.stamp.time;
      if (!told.text.empty() && told.stamp.duration > 0) cues_.push_back(std::move(told));
    }
    avsubtitle_free(&screen);
  }

  Cues take_cues() { return std::move(cues_); }

 private:
  bool real_time_;
  av::Owned<AVCodecContext> codec_;
  Cue shown_;
  Cues cues_;
};

}  // namespace

bool CueDecoder::reads(const AVStream& stream) {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream.codecpar->codec_id);
  // A track of line-21 captions is text too, but its packets are keystrokes and not cues.
  return codec != nullptr && (codec->props & AV_CODEC_PROP_TEXT_SUB) != 0 &&
         codec->type == AVMEDIA_TYPE_SUBTITLE && codec->id != AV_CODEC_ID_EIA_608;
}

CueDecoder::CueDecoder(const Input& input, int index)
    : unit_(input.stream(index).time_base),
      decoder_(input, index),
      is_ass_(input.stream(index).codecpar->codec_id == AV_CODEC_ID_ASS ||
              input.stream(index).codecpar->codec_id == AV_CODEC_ID_SSA) {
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

Cues cues_of_captions(std::span<const CaptionReader::Keystroke> keystrokes,
                      const Stamps& pictures) {
  constexpr std::uint8_t kCommand = 0x14;
  enum Command : std::uint8_t { kErase = 0x2C, kCarriageReturn = 0x2D, kEndOfCaption = 0x2F };
  constexpr Seconds kLatency = 0.21;  // after which the decoder tells of letters that were painted
  const auto count = [&](Command command) {
    return std::ranges::count_if(keystrokes, [command](const CaptionReader::Keystroke& each) {
      return each.first == kCommand && each.second == command;
    });
  };
  CaptionScreen screen(count(kCarriageReturn) <= count(kEndOfCaption));
  Seconds last = 0;
  for (const auto& [picture, first, second] : keystrokes) {
    const Seconds now = pictures.at(picture).time;
    if (now > last + kLatency) screen.type(last + kLatency, 0, 0);
    screen.type(now, first, second);
    last = now;
  }
  screen.type(pictures.back().end(), kCommand, kErase);
  return screen.take_cues();
}

std::string to_webvtt(Cues cues, Seconds length) {
  std::string webvtt = "WEBVTT\n";
  for (const auto& [stamp, text] : without_repeats(std::move(cues))) {
    const Seconds start = stamp.time;
    const Seconds end = stamp.end();
    if (end <= 0 || start >= length) continue;
    webvtt += media::webvtt_cue(std::max(start, 0.0), std::min(end, length), text);
  }
  return webvtt;
}

}  // namespace kvod::ingest
