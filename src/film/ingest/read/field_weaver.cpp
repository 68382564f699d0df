#include "film/ingest/read/field_weaver.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <algorithm>
#include <array>
#include <utility>

#include "film/ingest/read/libav_versions.h"

namespace kvod::ingest {
namespace {

// The decoder marks a top field as "top first", and a bottom field as "bottom first".
bool is_field(const AVFrame& picture) { return scan_of(picture) != Scan::kProgressive; }

bool are_a_pair(const AVFrame& first, const AVFrame& second) {
  return is_field(second) && scan_of(second) != scan_of(first) && first.width == second.width &&
         first.height == second.height && first.format == second.format;
}

void copy_field(const AVFrame& field, bool top, AVFrame& frame) {
  std::array<std::uint8_t*, 4> to{};
  std::array<const std::uint8_t*, 4> from{};
  std::array<int, 4> strides{};
  for (std::size_t plane = 0; plane < to.size() && frame.data[plane] != nullptr; ++plane) {
    from[plane] = field.data[plane];
    to[plane] = frame.data[plane] + (top ? 0 : frame.linesize[plane]);
    strides[plane] = 2 * frame.linesize[plane];
  }
  av_image_copy(to.data(), strides.data(), from.data(), field.linesize,
                static_cast<AVPixelFormat>(field.format), field.width, field.height);
}

void add_captions(const AVFrame& field, AVFrame& frame) {
  if (captions_of(field).empty()) return;
  Bytes all(captions_of(frame).begin(), captions_of(frame).end());
  std::ranges::copy(captions_of(field), std::back_inserter(all));
  av_frame_remove_side_data(&frame, AV_FRAME_DATA_A53_CC);
  const AVFrameSideData* data = av_frame_new_side_data(&frame, AV_FRAME_DATA_A53_CC, all.size());
  if (data == nullptr) throw Error("there is no memory for its captions");
  std::ranges::copy(all, data->data);
}

// A field with no partner gives all the frame's lines.
FieldWeaver::Frame weave(const AVFrame& first, const AVFrame* second) {
  FieldWeaver::Frame frame(av_frame_alloc());
  frame->format = first.format;
  frame->width = first.width;
  frame->height = 2 * first.height;
  av::check(av_frame_get_buffer(frame.get(), 0), "weave its fields");
  av::check(av_frame_copy_props(frame.get(), &first), "weave its fields");
  const bool top_first = scan_of(first) == Scan::kTopFirst;
  copy_field(first, top_first, *frame);
  copy_field(second != nullptr ? *second : first, !top_first, *frame);
  if (second == nullptr) {
    set_scan(*frame, Scan::kProgressive);
  } else {
    set_duration(*frame, duration_of(first) + duration_of(*second));
    add_captions(*second, *frame);
  }
  return frame;
}

}  // namespace

FieldWeaver::Frame FieldWeaver::next(const std::function<Frame()>& decode, bool ended) {
  if (!waiting_) waiting_ = decode();
  if (!waiting_ || !is_field(*waiting_)) return std::exchange(waiting_, nullptr);
  Frame second = decode();
  if (!second && !ended) return nullptr;
  has_woven_ = true;
  const Frame first = std::exchange(waiting_, nullptr);
  if (second && are_a_pair(*first, *second)) return weave(*first, second.get());
  waiting_ = std::move(second);
  return weave(*first, nullptr);
}

}  // namespace kvod::ingest
