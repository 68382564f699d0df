#pragma once

#include "film/ingest/read/input.h"

namespace kvod::ingest {

// The stretches of a file that hold nothing of its container, which demuxers skip with no word.
// They are zeros, as a copy leaves where it has not yet been; or in MPEG-TS, anything else.
struct Blanks {
  std::uint64_t bytes = 0;
  std::uint64_t at_the_end = 0;
  std::vector<std::int64_t> starts;  // of each stretch
};

bool is_zeros(ByteView bytes);

Blanks find_blanks(const std::filesystem::path& path, const Input& input);

}  // namespace kvod::ingest
