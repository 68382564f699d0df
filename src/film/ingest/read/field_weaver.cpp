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

// No interlaced television is narrower than 5:4, and no whole frame of film gets that wide when it
// is given twice its lines.
bool weaves_too_narrow(const AVFrame& picture, AVRational pixel_aspect) {
  constexpr double kNarrowest = 1.22;
  const double width = picture.width * (pixel_aspect.num > 0 ? av_q2d(pixel_aspect) : 1);
  return width < kNarrowest * 2 * picture.height;
}

// x265 marks whatever it is given as fields, and FFmpeg gives it whole frames unless told not to.
bool is_a_whole_frame(const AVFrame& picture) {
  return weaves_too_narrow(picture, picture.sample_aspect_ratio) &&
         weaves_too_narrow(picture, {1, 1});
}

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
  // The shape of a pixel is to be the frame's, but some encoders give the field's.
  if (weaves_too_narrow(first, first.sample_aspect_ratio)) {
    frame->sample_aspect_ratio = av_mul_q(first.sample_aspect_ratio, {2, 1});
  }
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
  if (is_a_whole_frame(*waiting_)) {
    if (!first_mark_) first_mark_ = scan_of(*waiting_);
    set_scan(*waiting_, *first_mark_);
    return std::exchange(waiting_, nullptr);
  }
  Frame second = decode();
  if (!second && !ended) return nullptr;
  has_woven_ = true;
  const Frame first = std::exchange(waiting_, nullptr);
  if (second && are_a_pair(*first, *second)) return weave(*first, second.get());
  waiting_ = std::move(second);
  return weave(*first, nullptr);
}

}  // namespace kvod::ingest
