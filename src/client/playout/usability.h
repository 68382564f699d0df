#pragma once

#include "film/media/ts/libav.h"
#include "film/media/ts/nal.h"

namespace kvod::playout {

// The start of the video usability information, which H.264 and HEVC share. It repeats what the
// film's own says, or a player would change shape or color here.
inline void write_shape_and_colours(media::ts::NalWriter& nal, const AVFrame& frame) {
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
  const bool sited_elsewhere = frame.chroma_location > AVCHROMA_LOC_LEFT;
  nal.flag(sited_elsewhere);  // chroma_loc_info_present_flag; then that of each field
  for (int field = 0; sited_elsewhere && field < 2; ++field) nal.golomb(frame.chroma_location - 1);
}

}  // namespace kvod::playout
