#include "film/ingest/read/language.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/locid.h>

#include <algorithm>
#include <map>

namespace kvod::ingest {
namespace {

// By two-letter code and by English name. ICU is too slow to ask for each packet of a feed.
std::map<std::string, std::string> codes_by_word() {
  std::map<std::string, std::string> codes;
  for (const char* const* code = icu::Locale::getISOLanguages(); *code != nullptr; ++code) {
    const icu::Locale locale(*code);
    icu::UnicodeString name;
    std::string english;
    locale.getDisplayLanguage(icu::Locale::getEnglish(), name).toUTF8String(english);
    codes.try_emplace(*code, locale.getISO3Language());
    codes.try_emplace(absl::AsciiStrToLower(english), locale.getISO3Language());
  }
  return codes;
}

}  // namespace

std::string language_code(std::string_view tag) {
  std::string word = absl::AsciiStrToLower(
      std::string(tag.begin(), std::ranges::find_if_not(tag, absl::ascii_isalpha)));
  if (word.size() == 3) return word;
  static const std::map<std::string, std::string> codes = codes_by_word();
  const auto found = codes.find(word);
  return found == codes.end() ? kUnknownLanguage : found->second;
}

}  // namespace kvod::ingest
