#include "film/ingest/read/picture_format.h"

extern "C" {
#include <libavutil/imgutils.h>
#include <libavutil/pixdesc.h>
}
#include <xxhash.h>

namespace kvod::ingest {
namespace {

// In all three of H.273's colour tables, 0 and 3 are reserved or RGB, and 2 is "unspecified".
template <typename Code>
Code first_specified(Code own, Code containers) {
  constexpr int kUnspecified = 2;
  for (const Code code : {own, containers}) {
    if (code == 1 || code > 3) return code;
  }
  return static_cast<Code>(kUnspecified);
}

}  // namespace

PictureFormat PictureFormat::of(const AVFrame& frame, const PictureTags& container) {
  PictureFormat format{
      .width = frame.width,
      .height = frame.height,
      .pixels = static_cast<AVPixelFormat>(frame.format),
      .pixel_aspect = frame.sample_aspect_ratio.num > 0 ? av_q2d(frame.sample_aspect_ratio) : 1,
      .full_range = frame.color_range == AVCOL_RANGE_JPEG || container.full_range,
      .matrix = first_specified(frame.colorspace, container.matrix),
      .primaries = first_specified(frame.color_primaries, container.primaries),
      .transfer = first_specified(frame.color_trc, container.transfer)};
  if (container.pixel_aspect && frame.width == container.width &&
      frame.height == container.height) {
    format.pixel_aspect = *container.pixel_aspect;
  }

  const AVPixFmtDescriptor& layout = *av_pix_fmt_desc_get(format.pixels);
  const bool grey = layout.nb_components < 3;
  if (grey && frame.color_range == AVCOL_RANGE_UNSPECIFIED) format.full_range = true;
  const bool bt2020 = format.matrix == AVCOL_SPC_BT2020_NCL || format.matrix == AVCOL_SPC_BT2020_CL;
  if (format.primaries == AVCOL_PRI_UNSPECIFIED && (format.is_hdr() || bt2020)) {
    format.primaries = AVCOL_PRI_BT2020;
  }
  if ((layout.flags & (AV_PIX_FMT_FLAG_RGB | AV_PIX_FMT_FLAG_PAL)) != 0 ||
      format.pixels == AV_PIX_FMT_XYZ12) {
    format.matrix = AVCOL_SPC_RGB;
    format.full_range = true;
  } else if (format.matrix == AVCOL_SPC_UNSPECIFIED) {
    format.matrix = format.primaries == AVCOL_PRI_BT2020 ? AVCOL_SPC_BT2020_NCL
                                                         : usual_matrix(frame.width, frame.height);
  } else if (format.matrix == AVCOL_SPC_BT470BG) {
    format.matrix = AVCOL_SPC_SMPTE170M;  // two names for BT.601
  }
  return format;
}

DynamicRange PictureFormat::range() const {
  if (transfer == AVCOL_TRC_SMPTE2084) return DynamicRange::kPq;
  return transfer == AVCOL_TRC_ARIB_STD_B67 ? DynamicRange::kHlg : DynamicRange::kSdr;
}

bool PictureFormat::is_deep() const { return av_pix_fmt_desc_get(pixels)->comp[0].depth > 8; }

bool PictureFormat::has_wide_gamut() const {
  return primaries == AVCOL_PRI_BT2020 || primaries == AVCOL_PRI_SMPTE431 ||
         primaries == AVCOL_PRI_SMPTE432;
}

AVRational PictureFormat::pixel_aspect_fraction() const {
  constexpr int kLargestTerm = 4096;  // x264's
  return av_d2q(pixel_aspect, kLargestTerm);
}

bool PictureFormat::shows_like(const PictureFormat& other) const {
  return width == other.width && height == other.height &&
         nearly_equal(pixel_aspect, other.pixel_aspect) && full_range == other.full_range &&
         matrix == other.matrix && range() == other.range() &&
         has_wide_gamut() == other.has_wide_gamut();
}

AVColorSpace usual_matrix(int width, int height) {
  return width >= 1280 || height > 576 ? AVCOL_SPC_BT709 : AVCOL_SPC_SMPTE170M;
}

std::uint64_t checksum_of(const AVFrame& frame) {
  std::uint64_t hash = 0;
  const auto pixels = static_cast<AVPixelFormat>(frame.format);
  for (int plane = 0; plane < av_pix_fmt_count_planes(pixels); ++plane) {
    const int shift = plane == 1 || plane == 2 ? av_pix_fmt_desc_get(pixels)->log2_chroma_h : 0;
    const int bytes = av_image_get_linesize(pixels, frame.width, plane);
    for (std::ptrdiff_t row = 0; row < frame.height >> shift; ++row) {
      hash = XXH3_64bits_withSeed(frame.data[plane] + row * frame.linesize[plane], bytes, hash);
    }
  }
  return hash;
}

ByteView captions_of(const AVFrame& frame) {
  const AVFrameSideData* data = av_frame_get_side_data(&frame, AV_FRAME_DATA_A53_CC);
  return data != nullptr ? ByteView(data->data, data->size) : ByteView();
}

}  // namespace kvod::ingest
