#include "film/ingest/write/picture_filters.h"

#include "film/ingest/read/filter.h"
#include "film/ingest/read/libav_versions.h"

namespace kvod::ingest {
namespace {

int even(double length) { return 2 * std::max(1, static_cast<int>(std::lround(length / 2))); }

// The largest size inside `to` at which the picture keeps its shape.
std::pair<int, int> size_within(const PictureFormat& to, double shape) {
  const double wider = shape / to.shape();
  if (std::abs(wider - 1) < 0.02) return {to.width, to.height};
  return wider > 1 ? std::pair(to.width, even(to.height / wider))
                   : std::pair(even(to.width * wider), to.height);
}

// swscale takes any layout of pixels to one that zimg knows, and zimg does the colours.
std::string scale_and_recolour(const PictureFormat& from, const PictureFormat& to, double peak_nits,
                               int width, int height) {
  const bool rgb = from.matrix == AVCOL_SPC_RGB;
  std::string scale = fmt::format(
      "scale={}:{}:flags=bicubic+accurate_rnd:in_color_matrix=bt601:out_color_matrix=bt601:"
      "in_range={}:out_range={},",
      width, height, from.full_range ? "pc" : "tv", rgb ? "pc" : "tv");
  const bool remapped = from.is_hdr() || from.has_wide_gamut();
  const bool to_709 = !to.is_hdr() && !to.has_wide_gamut();
  const bool same_colours =
      to_709 ? !remapped : from.range() == to.range() && from.primaries == to.primaries;
  if (same_colours && from.matrix == to.matrix) return scale;

  // zimg numbers its matrices, primaries and curves as H.273 does. 1 is BT.709.
  const std::string read =
      fmt::format("{}format={},zscale=min={}:rin={}:pin={}:tin={}:", scale,
                  rgb ? "gbrp16le" : "yuv420p10le", int{from.matrix}, rgb ? "pc" : "tv",
                  remapped ? int{from.primaries} : 1, from.is_hdr() ? int{from.transfer} : 1);
  const std::string write = fmt::format("p={}:t={}:m={}:r=tv,", to_709 ? 1 : int{to.primaries},
                                        to.is_hdr() ? int{to.transfer} : 1, int{to.matrix});
  // Among HDR, the white of an SDR reel is at 203 nits (ITU-R BT.2408).
  if (to.is_hdr()) return read + "npl=203:" + write;
  if (!from.is_hdr()) return read + write;
  return read + fmt::format("p={}:t=linear:npl=100,", int{from.primaries}) +
         fmt::format("format=gbrpf32le,zscale=p=1,tonemap=hable:desat=0:peak={},zscale=",
                     peak_nits / 100) +
         write;
}

}  // namespace

std::string picture_filters(const PictureFormat& to, double peak_nits, AVFrame& frame,
                            const Stream& stream, std::size_t number) {
  const PictureFormat from = PictureFormat::of(frame, stream.pictures.tags);
  set_scan(frame, stream.pictures.scans[number]);
  std::string chain = Filter::source_of_pictures(frame);
  // The deinterlacer counts time in halves.
  if (stream.pictures.has_fields) chain += ",yadif=mode=send_field:deint=interlaced,settb=AVTB";
  return chain + fitting_filters(from, to, peak_nits, stream.pictures.turn);
}

std::string fitting_filters(const PictureFormat& from, const PictureFormat& to, double peak_nits,
                            Turn turn) {
  const auto [width, height] = size_within(to, turn.transpose ? 1 / from.shape() : from.shape());
  std::string chain =
      "," + (turn.transpose ? scale_and_recolour(from, to, peak_nits, height, width)
                            : scale_and_recolour(from, to, peak_nits, width, height));
  chain += (to.is_deep() ? "format=yuv420p10le" : "format=yuv420p") + turn.filters();
  if (width != to.width || height != to.height) {
    chain += fmt::format(",pad={}:{}:-1:-1", to.width, to.height);
  }
  return chain + ",buffersink";
}

}  // namespace kvod::ingest
