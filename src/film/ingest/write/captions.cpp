#include "film/ingest/write/captions.h"

#include <algorithm>

namespace kvod::ingest {

// ATSC A/53 part 4, 6.2.3.1: the first byte has cc_valid and cc_type. CEA-608 pads with nulls.
bool Captions::Construct::is_padding() const {
  const bool valid = (bytes[0] & 4) != 0;
  const bool is_608 = (bytes[0] & 2) == 0;
  return !valid || (is_608 && ((bytes[1] | bytes[2]) & 0x7F) == 0);
}

void Captions::take_from(AVFrame& picture) {
  const ByteView data = captions_of(picture);
  for (std::size_t at = 0; at + 3 <= data.size(); at += 3) {
    waiting_.push_back(
        {seconds(picture.pts, kMicroseconds), {data[at], data[at + 1], data[at + 2]}});
  }
  av_frame_remove_side_data(&picture, AV_FRAME_DATA_A53_CC);
}

void Captions::put_on(AVFrame& picture, Seconds until) {
  constexpr std::ptrdiff_t kMostInAPicture = 31;  // cc_count has five bits
  const auto is_later = [until](const Construct& each) { return each.time >= until; };
  const auto count_due = [&] {
    return std::ranges::find_if(waiting_, is_later) - waiting_.begin();
  };
  if (const std::ptrdiff_t due = count_due(); due > kMostInAPicture) {
    const auto end = waiting_.begin() + due;
    waiting_.erase(std::remove_if(waiting_.begin(), end, std::mem_fn(&Construct::is_padding)), end);
  }
  const std::ptrdiff_t count = std::min(count_due(), kMostInAPicture);
  if (count == 0) return;
  const AVFrameSideData* data = av_frame_new_side_data(&picture, AV_FRAME_DATA_A53_CC, 3 * count);
  if (data == nullptr) throw Error("there is no memory for its captions");
  for (std::uint8_t* out = data->data; out < data->data + data->size; waiting_.pop_front()) {
    out = std::ranges::copy(waiting_.front().bytes, out).out;
  }
}

}  // namespace kvod::ingest
