#pragma once

#include <string>
#include <string_view>

// Both return text that is not UTF-8 as it is.
namespace kvod {

// Normalization form C, in which all the ways to spell one text agree. A keyboard gives "é" as one
// character, and macOS names files with an "e" and an accent.
std::string canonical(std::string_view text);

// What a search compares: the text without case, accents or ligatures.
std::string folded(std::string_view text);

}  // namespace kvod
