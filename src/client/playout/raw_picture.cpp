#include "client/playout/raw_picture.h"

#include <algorithm>

#include "film/media/ts/nal.h"

// Field names and section numbers are those of ITU-T H.264.
namespace kvod::playout {
namespace {

using media::ts::H264Nal;
using media::ts::NalWriter;

constexpr int kMacroblock = 16;

int macroblocks(int pixels) { return (pixels + kMacroblock - 1) / kMacroblock; }

// E.1.1. It repeats what the film's own says, or a player would change shape or color here.
void write_usability(NalWriter& nal, const AVFrame& frame, AVRational frame_rate) {
  nal.flag(true);    // aspect_ratio_info_present_flag
  nal.bits(8, 255);  // Extended_SAR
  nal.bits(16, frame.sample_aspect_ratio.num);
  nal.bits(16, frame.sample_aspect_ratio.den);
  nal.flag(false);  // overscan_info_present_flag
  nal.flag(true);   // video_signal_type_present_flag
  nal.bits(3, 5);   // video_format: unspecified
  nal.flag(frame.color_range == AVCOL_RANGE_JPEG);
  nal.flag(true);  // colour_description_present_flag
  nal.bits(8, frame.color_primaries);
  nal.bits(8, frame.color_trc);
  nal.bits(8, frame.colorspace);
  nal.flag(false);  // chroma_loc_info_present_flag
  nal.flag(true);   // timing_info_present_flag; a tick is half a frame
  nal.bits(32, frame_rate.den);
  nal.bits(32, 2 * frame_rate.num);
  nal.bits(5, 0);  // no fixed rate, HRD, picture structure or restrictions
}

// 7.3.2.1.1
void write_sequence(Bytes& out, const AVFrame& frame, AVRational frame_rate) {
  NalWriter nal(out, H264Nal::kSps);
  nal.bits(24, 0x640034);  // High profile, level 5.2
  nal.golomb(0);           // seq_parameter_set_id
  nal.golomb(1);           // chroma_format_idc: 4:2:0
  nal.golomb(0);           // bit_depth_luma_minus8
  nal.golomb(0);           // bit_depth_chroma_minus8
  nal.bits(2, 0);          // no transform bypass or scaling matrix
  nal.golomb(0);           // log2_max_frame_num_minus4
  nal.golomb(2);           // pic_order_cnt_type: shown as decoded
  nal.golomb(1);           // max_num_ref_frames
  nal.flag(false);         // gaps_in_frame_num_value_allowed_flag
  nal.golomb(macroblocks(frame.width) - 1);
  nal.golomb(macroblocks(frame.height) - 1);
  nal.flag(true);  // frame_mbs_only_flag
  nal.flag(true);  // direct_8x8_inference_flag
  nal.flag(true);  // frame_cropping_flag; then each side, in pairs of pixels
  for (const int pixels : {frame.width, frame.height}) {
    nal.golomb(0);
    nal.golomb((macroblocks(pixels) * kMacroblock - pixels) / 2);
  }
  nal.flag(true);  // vui_parameters_present_flag
  write_usability(nal, frame, frame_rate);
  nal.finish();
}

// 7.3.2.2. Every field is zero: with uncompressed macroblocks even the deblocking filter is idle.
void write_parameters(Bytes& out) {
  NalWriter nal(out, H264Nal::kPps);
  const auto zeros = [&nal](int numbers, int bits) {
    for (int i = 0; i < numbers; ++i) nal.golomb(0);
    nal.bits(bits, 0);
  };
  zeros(2, 2);  // the ids; CAVLC, and no field order
  zeros(3, 3);  // slice groups and references; no weighting
  zeros(3, 3);  // quantizers; no deblocking control, constraint or redundancy
  nal.finish();
}

// 7.3.5. Past the picture's edge the last sample is repeated, and then cropped.
void write_macroblock(NalWriter& nal, const AVFrame& frame, int column, int row) {
  nal.golomb(25);  // mb_type: I_PCM
  nal.align();
  for (int plane = 0; plane < 3; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const int side = kMacroblock >> shift;
    for (int y = row * side; y < (row + 1) * side; ++y) {
      const std::uint8_t* line =
          frame.data[plane] + std::min(y, (frame.height >> shift) - 1) * frame.linesize[plane];
      for (int x = column * side; x < (column + 1) * side; ++x) {
        nal.byte(line[std::min(x, (frame.width >> shift) - 1)]);
      }
    }
  }
}

// 7.3.3
void write_slice(Bytes& out, const AVFrame& frame, std::int64_t number) {
  NalWriter nal(out, H264Nal::kIdr);
  nal.golomb(0);               // first_mb_in_slice
  nal.golomb(7);               // slice_type: I
  nal.golomb(0);               // pic_parameter_set_id
  nal.bits(4, 0);              // frame_num
  nal.golomb(2 + number % 2);  // idr_pic_id, unlike its neighbors'; x264 uses 0 and 1
  nal.bits(2, 0);              // dec_ref_pic_marking
  nal.golomb(0);               // slice_qp_delta
  for (int row = 0; row < macroblocks(frame.height); ++row) {
    for (int column = 0; column < macroblocks(frame.width); ++column) {
      write_macroblock(nal, frame, column, row);
    }
  }
  nal.finish();
}

}  // namespace

Bytes to_raw_picture(const AVFrame& frame, AVRational frame_rate, std::int64_t number) {
  if (frame.format != AV_PIX_FMT_YUV420P && frame.format != AV_PIX_FMT_YUVJ420P) {
    throw Error("the film has a picture that is not 8-bit 4:2:0");
  }
  Bytes out;
  out.reserve(std::size_t{2} * frame.width * frame.height);
  write_sequence(out, frame, frame_rate);
  write_parameters(out);
  write_slice(out, frame, number);
  return out;
}

}  // namespace kvod::playout
