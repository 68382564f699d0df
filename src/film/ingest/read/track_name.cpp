#include "film/ingest/read/track_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <string>

#include "film/media/ts/libav.h"

namespace kvod::ingest {
namespace {

// In small letters, each with one space before and after it. "ForcedSubs" is two.
std::string words_of(std::string_view name) {
  std::string words = " ";
  char last = ' ';
  for (const char letter : name) {
    const bool parts =
        !absl::ascii_isalpha(letter) || (absl::ascii_islower(last) && absl::ascii_isupper(letter));
    if (parts && words.back() != ' ') words += ' ';
    if (absl::ascii_isalpha(letter)) words += absl::ascii_tolower(letter);
    if (absl::ascii_isdigit(letter)) words += "0 ";
    last = letter;
  }
  return words + ' ';
}

// Each with a space after it. Sides are spelled out, and words that tell no speakers apart go.
std::string words_for_speakers(std::string_view name) {
  static const std::map<std::string, std::string> kSpellings{
      {"l", "left "}, {"r", "right "}, {"0", ""}, {"front", ""}, {"channel", ""}, {"channels", ""}};
  const std::vector<std::string> all = absl::StrSplit(words_of(name), ' ', absl::SkipEmpty());
  std::string words;
  for (const std::string& word : all) {
    words += kSpellings.contains(word) ? kSpellings.at(word) : word + ' ';
  }
  return words;
}

// "AD" is a common word, so it counts only in capitals, at the end, and after no year.
std::string with_ad_spelled_out(std::string_view name) {
  constexpr std::size_t kEnding = 16;
  static const std::regex kAd(R"((^|[^A-Za-z0-9])AD[\]) ]*$)");
  static const std::regex kYear(R"(\d\d ?AD[\]) ]*$)");
  const std::string ending(name.substr(name.size() - std::min(name.size(), kEnding)));
  if (!std::regex_search(ending, kAd) || std::regex_search(ending, kYear)) return std::string(name);
  return std::string(name.substr(0, name.rfind("AD"))) + "audio description";
}

}  // namespace

int disposition_by_name(std::string_view name) {
  static const std::map<std::string, int> kWords{
      {"commentary", AV_DISPOSITION_COMMENT},
      {"commentaries", AV_DISPOSITION_COMMENT},
      {"commentaire", AV_DISPOSITION_COMMENT},
      {"commentaires", AV_DISPOSITION_COMMENT},
      {"comentario", AV_DISPOSITION_COMMENT},
      {"comentarios", AV_DISPOSITION_COMMENT},
      {"audiokommentar", AV_DISPOSITION_COMMENT},
      {"audio description", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"audio descriptions", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"audiodescription", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"audiodeskription", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"described", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"descriptive", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"dvs", AV_DISPOSITION_VISUAL_IMPAIRED},
      {"music and effects", AV_DISPOSITION_CLEAN_EFFECTS},
      {"music effects", AV_DISPOSITION_CLEAN_EFFECTS},
      {"m e", AV_DISPOSITION_CLEAN_EFFECTS},
      {"isolated score", AV_DISPOSITION_CLEAN_EFFECTS},
      {"forced", AV_DISPOSITION_FORCED},
      {"sdh", AV_DISPOSITION_HEARING_IMPAIRED},
      {"hard of hearing", AV_DISPOSITION_HEARING_IMPAIRED},
      {"hearing impaired", AV_DISPOSITION_HEARING_IMPAIRED}};
  constexpr std::array kDenials{" non {} ",     " not {} ",      " no {} ",
                                " un {} ",      " w o {} ",      " without {} ",
                                " {} removed ", " {} stripped ", " {} free "};
  const std::string words = words_of(with_ad_spelled_out(name));
  int disposition = 0;
  for (const auto& [word, flag] : kWords) {
    const auto has = [&words, sought = word](const char* pattern) {
      return absl::StrContains(words, fmt::format(fmt::runtime(pattern), sought));
    };
    if (has(" {} ") && std::ranges::none_of(kDenials, has)) disposition |= flag;
  }
  return disposition;
}

std::vector<AVChannel> speakers_by_name(std::string_view name) {
  // A name comes before any shorter one with which it begins.
  static const std::vector<std::pair<AVChannel, std::vector<std::string>>> kNames{
      {AV_CHAN_BACK_LEFT,
       {"left rear surround", "left surround rear", "rear surround left", "left rear", "rear left",
        "left back", "back left", "lrs", "lsr", "bl"}},
      {AV_CHAN_BACK_RIGHT,
       {"right rear surround", "right surround rear", "rear surround right", "right rear",
        "rear right", "right back", "back right", "rrs", "rsr", "br"}},
      {AV_CHAN_SIDE_LEFT, {"left surround", "surround left", "side left", "ls", "lss", "sl"}},
      {AV_CHAN_SIDE_RIGHT, {"right surround", "surround right", "side right", "rs", "rss", "sr"}},
      {AV_CHAN_STEREO_LEFT, {"left total", "lt"}},
      {AV_CHAN_STEREO_RIGHT, {"right total", "rt"}},
      {AV_CHAN_FRONT_LEFT, {"left", "fl"}},
      {AV_CHAN_FRONT_RIGHT, {"right", "fr"}},
      {AV_CHAN_FRONT_CENTER, {"center", "centre", "c", "fc"}},
      {AV_CHAN_LOW_FREQUENCY, {"lfe", "subwoofer"}}};
  const std::string words = words_for_speakers(name);
  absl::string_view rest = words;
  const auto take_speaker = [&rest] {
    for (const auto& [speaker, names] : kNames) {
      for (const std::string& known : names) {
        if (absl::ConsumePrefix(&rest, known + ' ')) return speaker;
      }
    }
    return AV_CHAN_UNKNOWN;
  };
  std::vector<AVChannel> speakers;
  while (!rest.empty()) {
    if (const AVChannel speaker = take_speaker(); speaker == AV_CHAN_UNKNOWN) {
      if (speakers.size() > 1) return {};
      rest.remove_prefix(rest.find(' ') + 1);
    } else if (std::ranges::count(speakers, speaker) == 0) {
      speakers.push_back(speaker);
    }
  }
  if (speakers == std::vector{AV_CHAN_STEREO_LEFT, AV_CHAN_STEREO_RIGHT}) {
    return {AV_CHAN_FRONT_LEFT, AV_CHAN_FRONT_RIGHT};
  }
  return speakers;
}

}  // namespace kvod::ingest
