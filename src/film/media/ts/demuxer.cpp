#include "film/media/ts/demuxer.h"

#include "protocol/wire/packet.h"

namespace kvod::media::ts {

Demuxer::Demuxer(av::Source source) : source_(std::move(source)), io_(av::read_from(source_)) {
  AVFormatContext* format = avformat_alloc_context();
  format->pb = io_.get();
  // Past max_packet_size, a picture would come in pieces.
  av::Options options{{"fflags", "noparse+nofillin"},
                      {"probesize", "32768"},
                      {"max_packet_size", std::to_string(wire::kMaxBlockBytes)}};
  av::check(avformat_open_input(&format, nullptr, av_find_input_format("mpegts"), options.get()),
            "read MPEG-TS");
  format_.reset(format);
}

std::optional<Unit> Demuxer::next() {
  const av::Owned<AVPacket> packet(av_packet_alloc());
  const int result = av_read_frame(format_.get(), packet.get());
  if (result == AVERROR_EOF) return std::nullopt;
  av::check(result, "read MPEG-TS");
  if (packet->pts == AV_NOPTS_VALUE) throw Error("a frame has no timestamp");

  Unit unit{.pts = packet->pts, .dts = packet->dts, .bytes = av::to_bytes(*packet)};
  if (packet->stream_index > 0) unit.audio_track = packet->stream_index - 1;
  return unit;
}

std::vector<Unit> read_units(ByteView packets) {
  Demuxer demuxer([&packets](std::span<std::uint8_t> out) {
    const std::size_t count = std::min(out.size(), packets.size());
    std::copy_n(packets.begin(), count, out.begin());
    packets = packets.subspan(count);
    return count;
  });
  std::vector<Unit> units;
  while (std::optional<Unit> unit = demuxer.next()) units.push_back(std::move(*unit));
  return units;
}

}  // namespace kvod::media::ts
