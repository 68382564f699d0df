#include "film/ingest/read/track_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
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
  constexpr std::array<std::pair<const char*, int>, 5> kWords{
      {{"commentary", AV_DISPOSITION_COMMENT},
       {"audio description", AV_DISPOSITION_VISUAL_IMPAIRED},
       {"audio descriptions", AV_DISPOSITION_VISUAL_IMPAIRED},
       {"forced", AV_DISPOSITION_FORCED},
       {"sdh", AV_DISPOSITION_HEARING_IMPAIRED}}};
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

}  // namespace kvod::ingest
