#pragma once

#include "base/core/bytes.h"
#include "base/core/error.h"

namespace kvod::media::mp4 {

// Reads the fields of a NAL unit of H.264 or HEVC, and passes over its emulation prevention bytes.
// Throws Error at the unit's end, and for a value out of range.
class BitReader {
 public:
  explicit BitReader(ByteView unit) : unit_(unit) {}

  bool flag() {
    if (bits_left_ == 0) load_byte();
    return (byte_ >> --bits_left_ & 1) != 0;
  }
  std::uint32_t bits(std::size_t count) {
    std::uint32_t value = 0;
    while (count-- > 0) value = value << 1 | (flag() ? 1 : 0);
    return value;
  }
  std::uint32_t golomb(std::uint32_t most = UINT32_MAX) {
    std::size_t zeros = 0;
    while (!flag()) {
      if (++zeros == 32) throw Error("a header of a picture has a number that is too long");
    }
    const std::uint32_t value = (1U << zeros) - 1 + bits(zeros);
    if (value > most) throw Error("a header of a picture has a value out of range");
    return value;
  }
  // Signed numbers have the same lengths.
  void skip_golombs(std::size_t count) {
    while (count-- > 0) golomb();
  }

  std::size_t bytes_begun() const { return next_; }

 private:
  void load_byte() {
    if (zeros_ >= 2 && next_ < unit_.size() && unit_[next_] == 3) {
      ++next_;
      zeros_ = 0;
    }
    if (next_ == unit_.size()) throw Error("a header of a picture is cut short");
    byte_ = unit_[next_++];
    zeros_ = byte_ == 0 ? zeros_ + 1 : 0;
    bits_left_ = 8;
  }

  ByteView unit_;
  std::size_t next_ = 0;
  std::size_t zeros_ = 0;
  std::uint8_t byte_ = 0;
  int bits_left_ = 0;
};

}  // namespace kvod::media::mp4
