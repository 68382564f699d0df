#include "film/ingest/read/choices.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

#include "base/core/error.h"
#include "film/ingest/read/language.h"

namespace kvod::ingest {

Choices::Sound Choices::Sound::parse(const std::string& text) {
  constexpr int kMostChannels = 256;
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
  Sound sound;
  for (const absl::string_view range : absl::StrSplit(parts[0], ',')) {
    const std::vector<absl::string_view> ends = absl::StrSplit(range, absl::MaxSplits('-', 1));
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(ends.front(), &first) || !absl::SimpleAtoi(ends.back(), &last) ||
        first < 1 || last < first || last > kMostChannels) {
      throw UsageError("--sound {}: channels are numbered from 1, as in 1,2 or 3-8:eng", text);
    }
    while (first <= last) sound.channels.push_back(first++);
  }
  if (!std::set<std::size_t>{1, 2, 6, 8}.contains(sound.channels.size())) {
    throw UsageError("--sound {}: a track has 1, 2, 6 or 8 channels", text);
  }
  if (parts.size() == 1) return sound;
  sound.language = language_code(parts[1]);
  if (sound.language == kUnknownLanguage && parts[1] != kUnknownLanguage) {
    throw UsageError("--sound {}: \"{}\" is no language", text, parts[1]);
  }
  return sound;
}

}  // namespace kvod::ingest
