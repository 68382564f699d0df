#pragma once

#include <array>
#include <bit>

#include "film/ingest/read/picture_format.h"

// What FFmpeg 5.1 and 7 spell differently, and the only place that knows which this is.
namespace kvod::ingest {

#if LIBAVCODEC_VERSION_MAJOR >= 61

inline constexpr int kAacLow = AV_PROFILE_AAC_LOW;
inline constexpr int kConstrained = AV_PROFILE_H264_CONSTRAINED;
inline constexpr std::array kPlainH264{AV_PROFILE_H264_BASELINE, AV_PROFILE_H264_MAIN,
                                       AV_PROFILE_H264_HIGH};

// Has a decoder tell each frame where in the file its packet was.
inline void pass_on_positions(AVCodecContext& decoder) {
  decoder.flags |= AV_CODEC_FLAG_COPY_OPAQUE;
}
inline void note_position(AVPacket& packet) {
  packet.opaque = std::bit_cast<void*>(static_cast<std::intptr_t>(packet.pos));
}
inline std::int64_t position_of(const AVFrame& frame) {
  return std::bit_cast<std::intptr_t>(frame.opaque);
}
inline std::int64_t duration_of(const AVFrame& frame) { return frame.duration; }
inline void set_duration(AVFrame& frame, std::int64_t duration) { frame.duration = duration; }

inline Scan scan_of(const AVFrame& frame) {
  if ((frame.flags & AV_FRAME_FLAG_INTERLACED) == 0) return Scan::kProgressive;
  return (frame.flags & AV_FRAME_FLAG_TOP_FIELD_FIRST) != 0 ? Scan::kTopFirst : Scan::kBottomFirst;
}

inline void set_scan(AVFrame& frame, Scan scan) {
  frame.flags &= ~(AV_FRAME_FLAG_INTERLACED | AV_FRAME_FLAG_TOP_FIELD_FIRST);
  if (scan != Scan::kProgressive) frame.flags |= AV_FRAME_FLAG_INTERLACED;
  if (scan == Scan::kTopFirst) frame.flags |= AV_FRAME_FLAG_TOP_FIELD_FIRST;
}

inline const std::uint8_t* side_data_of(const AVStream& stream, AVPacketSideDataType type) {
  const AVCodecParameters& codec = *stream.codecpar;
  const auto* found =
      av_packet_side_data_get(codec.coded_side_data, codec.nb_coded_side_data, type);
  return found != nullptr ? found->data : nullptr;
}

#else

inline constexpr int kAacLow = FF_PROFILE_AAC_LOW;
inline constexpr int kConstrained = FF_PROFILE_H264_CONSTRAINED;
inline constexpr std::array kPlainH264{FF_PROFILE_H264_BASELINE, FF_PROFILE_H264_MAIN,
                                       FF_PROFILE_H264_HIGH};

inline void pass_on_positions(AVCodecContext& /*decoder*/) {}
inline void note_position(AVPacket& /*packet*/) {}
inline std::int64_t position_of(const AVFrame& frame) { return frame.pkt_pos; }
inline std::int64_t duration_of(const AVFrame& frame) { return frame.pkt_duration; }
inline void set_duration(AVFrame& frame, std::int64_t duration) { frame.pkt_duration = duration; }

inline Scan scan_of(const AVFrame& frame) {
  if (frame.interlaced_frame == 0) return Scan::kProgressive;
  return frame.top_field_first != 0 ? Scan::kTopFirst : Scan::kBottomFirst;
}

inline void set_scan(AVFrame& frame, Scan scan) {
  frame.interlaced_frame = scan != Scan::kProgressive ? 1 : 0;
  frame.top_field_first = scan == Scan::kTopFirst ? 1 : 0;
}

inline const std::uint8_t* side_data_of(const AVStream& stream, AVPacketSideDataType type) {
  return av_stream_get_side_data(&stream, type, nullptr);
}

#endif

}  // namespace kvod::ingest
