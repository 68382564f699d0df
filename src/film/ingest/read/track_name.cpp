#include "film/ingest/read/track_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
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
  const std::string words = words_of(name);
  int disposition = 0;
  for (const auto& [word, flag] : kWords) {
    const auto has = [&words, sought = word](const char* pattern) {
      return absl::StrContains(words, fmt::format(fmt::runtime(pattern), sought));
    };
    if (has(" {} ") && std::ranges::none_of(kDenials, has)) disposition |= flag;
  }
  return disposition;
}

AVChannel speaker_by_name(std::string_view name) {
  constexpr auto kNames =
      std::to_array<std::pair<const char*, AVChannel>>({{" left surround ", AV_CHAN_BACK_LEFT},
                                                        {" right surround ", AV_CHAN_BACK_RIGHT},
                                                        {" surround left ", AV_CHAN_BACK_LEFT},
                                                        {" surround right ", AV_CHAN_BACK_RIGHT},
                                                        {" left total ", AV_CHAN_STEREO_LEFT},
                                                        {" right total ", AV_CHAN_STEREO_RIGHT},
                                                        {" ls ", AV_CHAN_BACK_LEFT},
                                                        {" rs ", AV_CHAN_BACK_RIGHT},
                                                        {" lt ", AV_CHAN_STEREO_LEFT},
                                                        {" rt ", AV_CHAN_STEREO_RIGHT},
                                                        {" left ", AV_CHAN_FRONT_LEFT},
                                                        {" right ", AV_CHAN_FRONT_RIGHT},
                                                        {" front left ", AV_CHAN_FRONT_LEFT},
                                                        {" front right ", AV_CHAN_FRONT_RIGHT},
                                                        {" l ", AV_CHAN_FRONT_LEFT},
                                                        {" r ", AV_CHAN_FRONT_RIGHT},
                                                        {" center ", AV_CHAN_FRONT_CENTER},
                                                        {" centre ", AV_CHAN_FRONT_CENTER},
                                                        {" c ", AV_CHAN_FRONT_CENTER},
                                                        {" lfe ", AV_CHAN_LOW_FREQUENCY}});
  const std::string words = words_of(name);
  for (const auto& [known, speaker] : kNames) {
    if (words == known) return speaker;
  }
  return AV_CHAN_UNKNOWN;
}

}  // namespace kvod::ingest
