#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/core/bytes.h"

// The NAL units of H.264 and HEVC, in the byte stream of their Annex B.
namespace kvod::media::ts {

inline constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};

// From the header of the next unit to the end of `stream`. Empty if there is no other unit.
inline ByteView next_nal(ByteView stream) {
  return {std::ranges::search(stream, kStartCode).end(), stream.end()};
}

// Of a stream that begins with a unit's header.
inline ByteView first_nal(ByteView stream) {
  ByteView nal(stream.begin(), std::ranges::search(stream, kStartCode).begin());
  while (!nal.empty() && nal.back() == 0) nal = nal.first(nal.size() - 1);
  return nal;
}

// A unit of HEVC, without its header or the bytes that break up start codes.
inline Bytes contents_of(ByteView nal) {
  Bytes contents;
  contents.reserve(nal.size());
  for (std::size_t at = 2; at < nal.size(); ++at) {
    if (nal[at] != 3 || nal[at - 1] != 0 || nal[at - 2] != 0) contents.push_back(nal[at]);
  }
  return contents;
}

// ITU-T H.265, table 7-1. All below kVps are slices.
enum class HevcNal : std::uint8_t {
  kBrokenLink = 16,  // the first of those at which a decoder can begin
  kIdr = 20,
  kCleanAccess = 21,
  kVps = 32,
  kSps = 33,
  kPps = 34,
  kPrefixSei = 39,
};
inline HevcNal hevc_type_of(ByteView nal) { return static_cast<HevcNal>(nal[0] >> 1 & 0x3F); }

// Each is a whole header (ITU-T H.264, table 7-1).
enum class H264Nal : std::uint8_t { kIdr = 0x65, kSps = 0x67, kPps = 0x68 };

// Appends one unit.
class NalWriter {
 public:
  NalWriter(Bytes& out, H264Nal header) : out_(out) {
    out.insert(out.end(), {0, 0, 0, 1, static_cast<std::uint8_t>(header)});
  }
  NalWriter(Bytes& out, HevcNal type, std::uint8_t layers = 1) : out_(out) {
    out.insert(out.end(),
               {0, 0, 0, 1, static_cast<std::uint8_t>(static_cast<int>(type) << 1), layers});
  }

  // `value` has at most `count` bits.
  void bits(int count, std::uint32_t value) {
    pending_ = pending_ << count | value;
    for (pending_bits_ += count; pending_bits_ >= 8;) byte(pending_ >> (pending_bits_ -= 8));
  }
  void flag(bool value) { bits(1, value ? 1 : 0); }
  void golomb(std::uint32_t value) { bits(2 * std::bit_width(value + 1) - 1, value + 1); }
  void align() { bits((8 - pending_bits_) % 8, 0); }
  void finish() {
    flag(true);
    align();
  }

  // Only where it is aligned. Breaks up anything that would look like a start code.
  void byte(std::uint8_t value) {
    if (zeros_ == 2 && value <= 3) {
      out_.push_back(3);
      zeros_ = 0;
    }
    out_.push_back(value);
    zeros_ = value == 0 ? zeros_ + 1 : 0;
  }

 private:
  Bytes& out_;
  std::uint64_t pending_ = 0;
  int pending_bits_ = 0;
  int zeros_ = 0;
};

}  // namespace kvod::media::ts
