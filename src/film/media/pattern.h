#pragma once

#include <array>

#include "base/core/bytes.h"
#include "base/core/ids.h"

namespace kvod::media {

// The bytes of a generated frame: 64-bit counters that start from its title and index, so that a
// byte from any other frame or offset is wrong.
class Pattern {
 public:
  static constexpr std::size_t kLineBytes = 64;

  Pattern(TitleId title, FrameIndex frame);

  // Writes the frame's next bytes. Every piece but the last must be whole lines.
  void fill_next(std::span<std::uint8_t> out);
  bool matches(ByteView frame) const;

 private:
  std::array<std::uint64_t, kLineBytes / sizeof(std::uint64_t)> next_;
};

}  // namespace kvod::media
