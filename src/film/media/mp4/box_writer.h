#pragma once

#include <boost/endian/conversion.hpp>
#include <string_view>

#include "base/core/bytes.h"

namespace kvod::media::mp4 {

// Appends the boxes of ISO/IEC 14496-12 that FFmpeg cannot write: see journal/one-mp4-for-apps.md.
class BoxWriter {
 public:
  explicit BoxWriter(Bytes& out) : out_(out) {}

  void number(int bytes, std::uint64_t value) {
    while (bytes-- > 0) out_.push_back(static_cast<std::uint8_t>(value >> 8 * bytes));
  }
  void bytes(ByteView bytes) { out_.insert(out_.end(), bytes.begin(), bytes.end()); }
  void text(std::string_view text) { out_.insert(out_.end(), text.begin(), text.end()); }

  void box(std::string_view type, const auto& write_body) {
    const std::size_t start = out_.size();
    number(4, 0);
    text(type);
    write_body();
    boost::endian::store_big_u32(&out_[start], out_.size() - start);
  }
  void full_box(std::string_view type, int version, std::uint32_t flags, const auto& write_body) {
    box(type, [&] {
      number(1, version);
      number(3, flags);
      write_body();
    });
  }

 private:
  Bytes& out_;
};

}  // namespace kvod::media::mp4
