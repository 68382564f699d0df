#include "film/ingest/plan/appetite.h"

#include <algorithm>

#include "film/media/ts/video_codec.h"

namespace kvod::ingest {
namespace {

constexpr double kLeastKbps = 200;  // a slate or a caption must fit, however plain the film

// The bits that H.264 needs to match one of this codec's. Older codecs count as H.264, since their
// artefacts cost it bits too.
double worth_of(AVCodecID codec) {
  return codec == AV_CODEC_ID_HEVC || codec == AV_CODEC_ID_VP9 || codec == AV_CODEC_ID_AV1 ? 2 : 1;
}

// Over a stretch that is long enough to hold a key frame, and the cheap pictures that repay it.
double busiest_kbps(const Stream& stream) {
  constexpr Seconds kStretch = 4;
  const std::vector<std::uint32_t>& sizes = stream.pictures.sizes;
  const Seconds each = total_duration(stream.stamps) / static_cast<double>(sizes.size());
  const double count = std::clamp<double>(std::round(kStretch / each), 1, sizes.size());
  const auto window = static_cast<std::size_t>(count);
  double bytes = 0;
  double most = 0;
  for (std::size_t packet = 0; packet < sizes.size(); ++packet) {
    bytes += sizes[packet];
    if (packet >= window) bytes -= sizes[packet - window];
    most = std::max(most, bytes);
  }
  return most / bytes_per_s(1) / (count * each);
}

double mean_key_frame_kbit(const Stream::Pictures& pictures) {
  double bytes = 0;
  for (std::size_t packet = 0; packet < pictures.sizes.size(); ++packet) {
    if (pictures.keys[packet]) bytes += pictures.sizes[packet];
  }
  const auto keys = static_cast<double>(std::ranges::count(pictures.keys, true));
  return bytes / bytes_per_s(1) / std::max(1.0, keys);
}

}  // namespace

double least_bits_per_pixel(VideoCodec codec) {
  return 0.03 / worth_of(media::ts::codec_id_of(codec));
}

// A still scene costs a master next to nothing, but each block must begin with the whole picture.
Recipe::Encoding within_appetite(const Film& film, const Recipe& recipe) {
  const double pixels_per_s = static_cast<double>(recipe.format.area()) * av_q2d(film.rate);
  double kbps = std::max(kLeastKbps, least_bits_per_pixel(recipe.codec) * pixels_per_s / 1000);
  double key_frame_kbit = 0;
  for (const Stream* stream : film.tracks.picture) {
    const double worth = recipe.codec == VideoCodec::kH264 ? worth_of(stream->pictures.codec) : 1;
    kbps = std::max(kbps, worth * busiest_kbps(*stream));
    key_frame_kbit = std::max(key_frame_kbit, worth * mean_key_frame_kbit(stream->pictures));
  }
  kbps = std::max(kbps, key_frame_kbit / recipe.timeline.block_length());
  const double buffer_kbit = std::max(key_frame_kbit, kbps * kEncoderBuffer);
  return {std::min(kbps, recipe.encoding->kbps),
          std::min(buffer_kbit, recipe.encoding->buffer_kbit)};
}

}  // namespace kvod::ingest
