#pragma once

#include <cmath>
#include <optional>

#include "film/ingest/read/choices.h"
#include "film/ingest/read/track_header.h"
#include "film/media/ts/libav.h"

namespace kvod::ingest {

namespace av = media::av;

// What a container says of a picture track. The pictures themselves may say less, or otherwise.
struct PictureTags {
  int width = 0;  // after the crop, like the next
  int height = 0;
  std::optional<Rectangle> crop;
  Turn turn;
  std::optional<double> pixel_aspect;
  bool interlaced = false;
  bool full_range = false;
  AVColorSpace matrix = AVCOL_SPC_UNSPECIFIED;
  AVColorPrimaries primaries = AVCOL_PRI_UNSPECIFIED;
  AVColorTransferCharacteristic transfer = AVCOL_TRC_UNSPECIFIED;
};

// All that a player must know to show a decoded picture rightly.
struct PictureFormat {
  int width = 0;
  int height = 0;
  AVPixelFormat pixels = AV_PIX_FMT_YUV420P;
  double pixel_aspect = 1;
  bool full_range = false;
  AVColorSpace matrix = AVCOL_SPC_BT709;  // never unspecified
  AVColorPrimaries primaries = AVCOL_PRI_UNSPECIFIED;
  AVColorTransferCharacteristic transfer = AVCOL_TRC_UNSPECIFIED;

  // The container fills in what the picture leaves unsaid, and overrules its shape.
  static PictureFormat of(const AVFrame& frame, const PictureTags& container = {});

  std::int64_t area() const { return std::int64_t{width} * height; }
  double shape() const { return width * pixel_aspect / height; }  // on the screen
  DynamicRange range() const;
  bool is_hdr() const { return range() != DynamicRange::kSdr; }
  bool is_deep() const;  // its samples have over 8 bits
  bool has_wide_gamut() const;
  AVRational pixel_aspect_fraction() const;
  // Whether a viewer would see no difference.
  bool shows_like(const PictureFormat& other) const;

  bool operator==(const PictureFormat&) const = default;
};

// Ratios that differ by no more than rounding does.
inline bool nearly_equal(double a, double b) { return std::abs(a / b - 1) < 0.01; }

// The matrix that players assume for a picture of this size.
AVColorSpace usual_matrix(int width, int height);

// A hash of the samples of a picture.
std::uint64_t checksum_of(const AVFrame& frame);

// The closed captions that ride on it, three bytes to a construct.
ByteView captions_of(const AVFrame& frame);

}  // namespace kvod::ingest
