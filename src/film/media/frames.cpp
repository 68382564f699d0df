#include "film/media/frames.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <numeric>

#include "base/core/error.h"

namespace kvod::media {

std::optional<Frames> Frames::parse(ByteView plaintext) {
  if (plaintext.size() < table_bytes(1)) return std::nullopt;
  const Frames frames(plaintext, boost::endian::load_big_u16(plaintext.data()));
  if (plaintext.size() < table_bytes(frames.size())) return std::nullopt;
  for (std::size_t frame = 0; frame < frames.size(); ++frame) {
    if (frames.start_of(frame + 1) < frames.start_of(frame)) return std::nullopt;
  }
  if (frames.start_of(frames.size()) != plaintext.size()) return std::nullopt;
  return frames;
}

std::size_t Frames::plaintext_bytes(std::span<const std::size_t> frame_bytes) {
  return std::accumulate(frame_bytes.begin(), frame_bytes.end(), table_bytes(frame_bytes.size()));
}

void Frames::lay_out(std::span<const std::size_t> frame_bytes, std::span<std::uint8_t> plaintext) {
  ensure(!frame_bytes.empty() && frame_bytes.size() <= UINT16_MAX, "the frames fit the table");
  std::size_t end = table_bytes(frame_bytes.size());
  boost::endian::store_big_u16(plaintext.data(), frame_bytes.size());
  for (std::size_t frame = 0; frame < frame_bytes.size(); ++frame) {
    end += frame_bytes[frame];
    boost::endian::store_big_u32(&plaintext[table_bytes(frame)], end);
  }
}

Bytes Frames::pack(std::span<const Bytes> frames) {
  std::vector<std::size_t> sizes(frames.size());
  std::ranges::transform(frames, sizes.begin(), &Bytes::size);
  Bytes plaintext(plaintext_bytes(sizes));
  lay_out(sizes, plaintext);
  std::uint8_t* out = plaintext.data() + table_bytes(frames.size());
  for (const Bytes& frame : frames) out = std::copy(frame.begin(), frame.end(), out);
  return plaintext;
}

ByteView Frames::operator[](std::size_t frame) const {
  ensure(frame < count_, "the frame is in its block");
  return plaintext_.subspan(start_of(frame), start_of(frame + 1) - start_of(frame));
}

std::size_t Frames::start_of(std::size_t frame) const {
  return frame == 0 ? table_bytes(count_)
                    : boost::endian::load_big_u32(&plaintext_[table_bytes(frame - 1)]);
}

}  // namespace kvod::media
