#include "film/ingest/read/language.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/locid.h>

#include <algorithm>

namespace kvod::ingest {

std::string language_code(std::string_view tag) {
  std::string word = absl::AsciiStrToLower(
      std::string(tag.begin(), std::ranges::find_if_not(tag, absl::ascii_isalpha)));
  if (word.size() == 3) return word;
  for (const char* const* code = icu::Locale::getISOLanguages(); *code != nullptr; ++code) {
    const icu::Locale locale(*code);
    icu::UnicodeString name;
    std::string english;
    locale.getDisplayLanguage(icu::Locale::getEnglish(), name).toUTF8String(english);
    if (word == *code || absl::EqualsIgnoreCase(word, english)) return locale.getISO3Language();
  }
  return kUnknownLanguage;
}

}  // namespace kvod::ingest
