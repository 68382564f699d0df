#include <algorithm>

#include "client/playout/raw_picture.h"
#include "client/playout/usability.h"

// Field names and section numbers are those of ITU-T H.265.
namespace kvod::playout {
namespace {

using media::ts::HevcNal;
using media::ts::NalWriter;

// The largest unit that may be uncompressed. With no other size allowed, none says that it is
// split.
constexpr int kUnit = 32;

int units(int pixels) { return (pixels + kUnit - 1) / kUnit; }

// 7.3.3
void write_profile(NalWriter& nal, int depth) {
  nal.bits(8, depth == 8 ? 1 : 2);                     // Main or Main 10
  nal.bits(32, depth == 8 ? 0x60000000 : 0x20000000);  // the profiles that it keeps to
  nal.bits(16, 0x9000);                                // progressive frames
  nal.bits(32, 0);
  nal.bits(8, 156);  // level 5.2
}

// Each picture is shown as soon as it is decoded.
void write_ordering(NalWriter& nal) {
  nal.flag(true);
  nal.zeros(3, 0);
}

// 7.3.2.1
void write_video_parameters(Bytes& out, int depth) {
  NalWriter nal(out, HevcNal::kVps);
  nal.bits(32, 0x0C01FFFF);  // set 0, with one layer
  write_profile(nal, depth);
  write_ordering(nal);
  nal.bits(6, 0);   // vps_max_layer_id
  nal.zeros(1, 2);  // one set of layers; no timing or extension
  nal.finish();
}

// 7.3.2.2 and E.2.1
void write_sequence(Bytes& out, const AVFrame& frame, AVRational frame_rate, int depth) {
  NalWriter nal(out, HevcNal::kSps);
  nal.bits(8, 1);  // of video parameter set 0, with one layer
  write_profile(nal, depth);
  nal.golomb(0);  // sps_seq_parameter_set_id
  nal.golomb(1);  // chroma_format_idc: 4:2:0
  for (const int pixels : {frame.width, frame.height}) nal.golomb(units(pixels) * kUnit);
  nal.flag(true);  // conformance_window_flag; then each side, in pairs of pixels
  for (const int pixels : {frame.width, frame.height}) {
    nal.golomb(0);
    nal.golomb((units(pixels) * kUnit - pixels) / 2);
  }
  nal.golomb(depth - 8);  // of luma, and of chroma
  nal.golomb(depth - 8);
  nal.golomb(0);  // log2_max_pic_order_cnt_lsb_minus4
  write_ordering(nal);
  nal.golomb(2);    // log2_min_luma_coding_block_size_minus3
  nal.zeros(2, 0);  // no larger unit; transforms from 4x4
  nal.golomb(3);    // to 32x32
  nal.zeros(2, 3);  // no transform tree, scaling list, asymmetric partition or sample offset
  nal.flag(true);   // pcm_enabled_flag
  nal.bits(4, depth - 1);
  nal.bits(4, depth - 1);
  nal.golomb(2);    // log2_min_pcm_luma_coding_block_size_minus3
  nal.golomb(0);    // and no larger
  nal.flag(true);   // pcm_loop_filter_disabled_flag
  nal.zeros(1, 3);  // no reference pictures, motion prediction or smoothing
  nal.flag(true);   // vui_parameters_present_flag
  write_shape_and_colours(nal, frame);
  nal.bits(4, 0);  // no neutral chroma, fields or display window
  nal.flag(true);  // vui_timing_info_present_flag
  nal.bits(32, frame_rate.den);
  nal.bits(32, frame_rate.num);
  nal.bits(4, 0);  // no proportional order, HRD, restrictions or extension
  nal.finish();
}

// 7.3.2.3, with every tool off.
void write_parameters(Bytes& out) {
  NalWriter nal(out, HevcNal::kPps);
  nal.zeros(2, 7);
  nal.zeros(3, 3);
  nal.zeros(2, 7);
  nal.bits(3, 0b101);  // deblocking is off, and no slice says otherwise
  nal.bits(2, 0);
  nal.zeros(1, 2);
  nal.finish();
}

// Of the arithmetic coder, which starts afresh after each unit's samples (9.3.2.5). A flag that may
// end it takes the top 2 of its range, and if that is set, 9 bits point there, ending in a 1.
constexpr int kFreshRange = 510;
void end_arithmetic_code(NalWriter& nal, int range) {
  nal.bits(9, (range - 2) | 1);
  nal.align();
}

// Three flags lie between two units' samples: the slice goes on, the unit is not divided, and it is
// uncompressed. The second is always the likelier value of its context, whose state so counts the
// units. This is what the other value takes of the range in each state: rangeTabLps, last column.
void begin_unit(NalWriter& nal, std::size_t number) {
  constexpr std::array<std::uint8_t, 63> kUnlikelyRange{
      240, 227, 216, 205, 195, 185, 175, 166, 158, 150, 142, 135, 128, 122, 116, 110,
      104, 99,  94,  89,  85,  80,  76,  72,  69,  65,  62,  59,  56,  53,  50,  48,
      45,  43,  41,  39,  37,  35,  33,  31,  30,  28,  27,  25,  24,  23,  22,  21,
      20,  19,  18,  17,  16,  15,  14,  14,  13,  12,  12,  11,  11,  10,  9};
  const int range = number == 0 ? kFreshRange : kFreshRange - 2;
  end_arithmetic_code(nal, range - kUnlikelyRange[std::min(number, kUnlikelyRange.size() - 1)]);
}

// 7.3.8.7. The picture's edge is repeated where a unit reaches beyond it.
template <typename Sample, int kDepth>
void write_samples(NalWriter& nal, const AVFrame& frame, int column, int row) {
  for (const int plane : {0, 1, 2}) {
    const int shift = plane == 0 ? 0 : 1;
    const int side = kUnit >> shift;
    const int last_x = (frame.width >> shift) - 1;
    for (int y = row * side; y < (row + 1) * side; ++y) {
      const std::ptrdiff_t line = std::min(y, (frame.height >> shift) - 1);
      const auto* samples =
          reinterpret_cast<const Sample*>(frame.data[plane] + line * frame.linesize[plane]);
      for (int x = column * side; x < (column + 1) * side; x += 2) {
        nal.bits(2 * kDepth,
                 samples[std::min(x, last_x)] << kDepth | samples[std::min(x + 1, last_x)]);
      }
    }
  }
}

// 7.3.6.1 and 7.3.8.1
void write_slice(Bytes& out, const AVFrame& frame, int depth) {
  NalWriter nal(out, HevcNal::kIdr);
  nal.bits(2, 0b10);  // the picture's first slice; earlier pictures are still shown
  nal.golomb(0);      // slice_pic_parameter_set_id
  nal.golomb(2);      // slice_type: I
  nal.golomb(0);      // slice_qp_delta
  nal.finish();
  const auto write = depth == 8 ? write_samples<std::uint8_t, 8> : write_samples<std::uint16_t, 10>;
  std::size_t number = 0;
  for (int row = 0; row < units(frame.height); ++row) {
    for (int column = 0; column < units(frame.width); ++column) {
      begin_unit(nal, number++);
      write(nal, frame, column, row);
    }
  }
  end_arithmetic_code(nal, kFreshRange);
}

}  // namespace

Bytes to_raw_hevc_picture(const AVFrame& frame, AVRational frame_rate) {
  const int depth = frame.format == AV_PIX_FMT_YUV420P10 ? 10 : 8;
  if (depth == 8 && frame.format != AV_PIX_FMT_YUV420P && frame.format != AV_PIX_FMT_YUVJ420P) {
    throw Error("the film has a picture that is not 4:2:0 of 8 or 10 bits");
  }
  Bytes out;
  out.reserve(std::size_t{2} * frame.width * frame.height);
  write_video_parameters(out, depth);
  write_sequence(out, frame, frame_rate, depth);
  write_parameters(out);
  write_slice(out, frame, depth);
  return out;
}

}  // namespace kvod::playout
