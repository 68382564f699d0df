#include "film/ingest/read/hdr.h"

extern "C" {
#include <libavutil/mastering_display_metadata.h>
}

#include "film/ingest/read/libav_versions.h"

namespace kvod::ingest {
namespace {

template <typename Metadata>
const Metadata* find(const AVStream& stream, const AVFrame& frame, AVFrameSideDataType own,
                     AVPacketSideDataType containers) {
  const AVFrameSideData* data = av_frame_get_side_data(&frame, own);
  return reinterpret_cast<const Metadata*>(data != nullptr ? data->data
                                                           : side_data_of(stream, containers));
}

const AVContentLightMetadata* content_of(const AVStream& stream, const AVFrame& frame) {
  return find<AVContentLightMetadata>(stream, frame, AV_FRAME_DATA_CONTENT_LIGHT_LEVEL,
                                      AV_PKT_DATA_CONTENT_LIGHT_LEVEL);
}

const AVMasteringDisplayMetadata* display_of(const AVStream& stream, const AVFrame& frame) {
  return find<AVMasteringDisplayMetadata>(stream, frame, AV_FRAME_DATA_MASTERING_DISPLAY_METADATA,
                                          AV_PKT_DATA_MASTERING_DISPLAY_METADATA);
}

void append(Bytes& out, int bytes, std::int64_t value) {
  while (bytes-- > 0) out.push_back(static_cast<std::uint8_t>(value >> 8 * bytes));
}

Bytes payload_of(const AVMasteringDisplayMetadata& display) {
  Bytes out;
  const auto append_point = [&out](const AVRational* point) {
    for (const int axis : {0, 1}) append(out, 2, std::llround(50'000 * av_q2d(point[axis])));
  };
  // FFmpeg has red first, and HEVC green.
  for (const int primary : {1, 2, 0}) append_point(display.display_primaries[primary]);
  append_point(display.white_point);
  for (const AVRational nits : {display.max_luminance, display.min_luminance}) {
    append(out, 4, std::llround(10'000 * av_q2d(nits)));
  }
  return out;
}

}  // namespace

double peak_nits_of(const AVStream& stream, const AVFrame& frame) {
  const AVContentLightMetadata* content = content_of(stream, frame);
  if (content != nullptr && content->MaxCLL > 0) return content->MaxCLL;
  const AVMasteringDisplayMetadata* display = display_of(stream, frame);
  return display != nullptr && display->has_luminance != 0 ? av_q2d(display->max_luminance) : 0;
}

media::ts::LightLevels light_levels_of(const AVStream& stream, const AVFrame& frame) {
  media::ts::LightLevels levels;
  const AVMasteringDisplayMetadata* display = display_of(stream, frame);
  if (display != nullptr && display->has_primaries != 0 && display->has_luminance != 0) {
    levels.mastering_display = payload_of(*display);
  }
  if (const AVContentLightMetadata* content = content_of(stream, frame)) {
    for (const unsigned nits : {content->MaxCLL, content->MaxFALL}) append(levels.content, 2, nits);
  }
  return levels;
}

}  // namespace kvod::ingest
