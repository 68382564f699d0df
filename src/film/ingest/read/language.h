#pragma once

#include <string>

namespace kvod::ingest {

inline constexpr const char* kUnknownLanguage = "und";

// The three letters that MPEG-TS has room for, from a tag such as "en", "es-MX", "FRE" or "German".
std::string language_code(std::string_view tag);

}  // namespace kvod::ingest
