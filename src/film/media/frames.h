#pragma once

#include <optional>

#include "base/core/bytes.h"

namespace kvod::media {

// A view of a block's plaintext, which is a count (16 bits), the end of each frame (32 bits each,
// from the start of the plaintext), and then the frames. A scan block has one frame.
class Frames {
 public:
  // Empty unless the table describes exactly these bytes, and at least one frame.
  static std::optional<Frames> parse(ByteView plaintext);

  static std::size_t plaintext_bytes(std::span<const std::size_t> frame_bytes);
  // Writes the table, leaving the frames for the caller to fill.
  static void lay_out(std::span<const std::size_t> frame_bytes, std::span<std::uint8_t> plaintext);
  static Bytes pack(std::span<const Bytes> frames);
  static constexpr std::size_t table_bytes(std::size_t frames) { return 2 + 4 * frames; }

  std::size_t size() const { return count_; }
  ByteView operator[](std::size_t frame) const;

 private:
  Frames(ByteView plaintext, std::size_t count) : plaintext_(plaintext), count_(count) {}
  std::size_t start_of(std::size_t frame) const;

  ByteView plaintext_;
  std::size_t count_;
};

}  // namespace kvod::media
