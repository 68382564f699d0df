#include "client/gateway/hls/stand_ins.h"

#include "film/media/frames.h"
#include "film/media/ts/muxer.h"
#include "film/media/ts/packet.h"

namespace kvod::gateway::hls {
namespace {

namespace ts = media::ts;

FrameIndex frame_after(const Timeline& timeline, BlockIndex block) {
  return std::min(timeline.first_frame(block + 1), timeline.extent.end);
}

// What a muxer has written of one unit may begin with its tables.
ts::Pid last_pid(ByteView packets) { return ts::pid_of(packets.last(ts::kPacketBytes)); }

// Gives that unit's packets continuity counters from `first` on, and returns how many they are.
std::size_t renumber(std::span<std::uint8_t> packets, std::size_t first) {
  const ts::Pid pid = last_pid(packets);
  std::size_t count = 0;
  for (; !packets.empty(); packets = packets.subspan(ts::kPacketBytes)) {
    if (ts::pid_of(packets) == pid) packets[3] = (packets[3] & 0xF0) | (first + count++) % 16;
  }
  return count;
}

}  // namespace

ts::SoundFormat format_of(const Title& title, std::size_t stream, const Encoding& encoding) {
  if (encoding.sounds.contains(stream)) return encoding.sounds.at(stream);
  const AudioTraits traits = ts::audio_streams_of(title).at(stream).traits;
  return {.channels = traits.channels > 0 ? traits.channels : 2, .codec = traits.codec};
}

std::optional<playout::PictureShape> shape_of_block(ByteView plaintext, VideoCodec codec) try {
  const std::vector<ts::Frame> frames = ts::unwrap_block(plaintext);
  if (frames.empty()) return std::nullopt;
  return playout::PictureShape::of(frames[0].picture, codec);
} catch (const Error&) {
  return std::nullopt;
}

Bytes slate_block(const Title& title, BlockIndex block, const Encoding& encoding, Joins joins) {
  const Timeline& timeline = title.timeline;
  ts::Muxer muxer(ts::audio_streams_of(title), title.video.codec);
  const playout::PictureShape shape = encoding.shape.value_or(playout::PictureShape{});
  std::vector<Bytes> frames;
  std::size_t counter = joins.before;
  for (FrameIndex frame = timeline.first_frame(block); frame < frame_after(timeline, block);
       ++frame) {
    const ts::Ticks shown = ts::to_ticks(timeline.time_of(frame));
    muxer.write_picture(shown, shown - encoding.decoded_early,
                        playout::slate_picture(frame, title.video, shape));
    Bytes& packets = frames.emplace_back(muxer.take());
    counter += renumber(packets, counter + 1);
  }
  // Zeros may follow a picture (Annex B of either codec).
  Bytes& last = frames.back();
  while (joins.after && ++counter % 16 != *joins.after) {
    const ts::Pid pid = last_pid(last);
    last.resize(last.size() + ts::kPacketBytes);
    ts::write_header(&last[last.size() - ts::kPacketBytes], pid, ts::kHasPayload | counter % 16);
  }
  return media::Frames::pack(frames);
}

// Frames of silence are numbered from the film's start, so that one block's times and continuity
// counters follow from the last's.
Bytes silence_after(Seconds end, const Title& title, BlockIndex block, std::size_t stream,
                    const Encoding& encoding) try {
  const Timeline& timeline = title.timeline;
  const Seconds until = timeline.time_of(frame_after(timeline, block));
  const ts::SoundFormat format = format_of(title, stream, encoding);
  const Seconds each = format.duration();
  if (end + each > until) return {};

  ts::Muxer muxer(ts::audio_streams_of(title));
  Bytes packets;
  const auto number_at = [each](Seconds time) { return std::llround(std::ceil(time / each)); };
  for (auto number = number_at(std::max(end - each / 2, timeline.start_of(block)));
       number < number_at(until); ++number) {
    muxer.write_sound(stream, ts::to_ticks(static_cast<double>(number) * each),
                      playout::silent_frame(format));
    Bytes written = muxer.take();
    const std::size_t count = renumber(written, 0);
    renumber(written, number * count);
    packets.insert(packets.end(), written.end() - count * ts::kPacketBytes, written.end());
  }
  return packets;
} catch (const Error&) {
  return {};  // only a damaged film has a format that FFmpeg cannot encode
}

}  // namespace kvod::gateway::hls
