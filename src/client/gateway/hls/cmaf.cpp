#include "client/gateway/hls/cmaf.h"

#include "client/gateway/hls/playlist.h"
#include "film/media/mp4/track.h"
#include "film/media/ts/demuxer.h"
#include "film/media/ts/muxer.h"
#include "film/media/ts/video_codec.h"

namespace kvod::gateway::hls::cmaf {
namespace {

namespace mp4 = media::mp4;
namespace ts = media::ts;
using Units = std::vector<ts::Unit>;

// Of each rendition in MP4.
std::vector<Units> units_of(const Title& title, const Package& package) {
  std::vector<Units> units(1 + title.audio_streams());
  Units main_sound;
  for (ts::Unit& unit : ts::read_units(package.renditions[kMainRendition])) {
    (unit.audio_track ? main_sound : units[kMainRendition]).push_back(std::move(unit));
  }
  if (units[kMainRendition].empty()) throw Error("a block has no picture");
  for (std::size_t stream = 0; stream < title.audio_streams(); ++stream) {
    const Rendition source = hls::rendition_of_audio(title, stream);
    units[rendition_of_audio(stream)] =
        source == kMainRendition ? main_sound : ts::read_units(package.renditions[source]);
  }
  return units;
}

mp4::Track track_of(const Title& title, AVCodecID codec, int timescale) {
  mp4::Track track{codec, timescale};
  if (const std::optional<Protection>& protection = title.protection) {
    ensure(!protection->keys.empty(), "a protected film waits for its keys");
    track.key = &key_of(*protection, track.is_picture() ? kMainRendition : rendition_of_audio(0));
    track.scheme = protection->scheme;
  }
  return track;
}

// In these ticks a frame's length is exact, so no film drifts from its manifest.
mp4::Track picture_track(const Title& title) {
  return track_of(title, ts::codec_id_of(title.video.codec), title.timeline.rate_num);
}

Bytes write_pictures(const Title& title, BlockIndex block, const Units& pictures,
                     FrameIndex frames_each) {
  const Timeline& timeline = title.timeline;
  std::vector<mp4::Sample> samples;
  for (const ts::Unit& picture : pictures) {
    const auto is_earlier = [&](const ts::Unit& other) { return other.pts < picture.pts; };
    const auto frames_later = std::ranges::count_if(pictures, is_earlier) - std::ssize(samples);
    samples.push_back({.bytes = picture.bytes,
                       .duration = static_cast<std::uint32_t>(frames_each * timeline.rate_den),
                       .shown_later = static_cast<std::int32_t>(frames_later * timeline.rate_den),
                       .is_key = samples.empty()});
  }
  return mp4::write_fragment(picture_track(title), block + 1,
                             timeline.first_frame(block) * timeline.rate_den, samples);
}

Bytes write_sound(const Title& title, BlockIndex block, std::span<const ts::Unit> frames,
                  const ts::SoundFormat& format) {
  const auto time_of = [&](const ts::Unit& frame) {
    return av_rescale(frame.pts - ts::Muxer::kDelay, format.sample_rate, ts::kTicksPerSecond);
  };
  // An encoder's first frame may lie before the film, where MP4 has no time for it.
  while (!frames.empty() && time_of(frames[0]) < 0) frames = frames.subspan(1);
  std::vector<mp4::Sample> samples;
  for (std::size_t each = 0; each < frames.size(); ++each) {
    const std::int64_t length = each + 1 < frames.size()
                                    ? time_of(frames[each + 1]) - time_of(frames[each])
                                    : format.samples();
    samples.push_back({frames[each].bytes, static_cast<std::uint32_t>(length)});
  }
  const std::int64_t start = frames.empty()
                                 ? std::llround(title.timeline.start_of(block) * format.sample_rate)
                                 : time_of(frames[0]);
  return mp4::write_fragment(track_of(title, ts::codec_id_of(format.codec), format.sample_rate),
                             block + 1, start, samples);
}

}  // namespace

bool knows_format(const Encoding& known, Rendition rendition) {
  return rendition <= kMainRendition || known.sounds.contains(rendition - 1);
}

Bytes header(const Title& title, const Package& any, const Encoding& known, Rendition rendition) {
  const Units units = std::move(units_of(title, any)[std::max(rendition, kMainRendition)]);
  if (rendition <= kMainRendition) {
    const playout::PictureShape shape = known.shape.value_or(playout::PictureShape{});
    return mp4::write_header(
        picture_track(title),
        {shape.width, shape.height, {shape.pixel_aspect.first, shape.pixel_aspect.second}},
        units[0].bytes);
  }
  const ts::SoundFormat format = format_of(title, rendition - 1, known);
  const bool has_own = !units.empty() && ts::SoundFormat::of(units[0].bytes) == format;
  return mp4::write_header(track_of(title, ts::codec_id_of(format.codec), format.sample_rate),
                           {.channels = format.channels},
                           has_own ? ByteView(units[0].bytes) : playout::silent_frame(format));
}

Package fragments(const Title& title, BlockIndex block, const Package& package,
                  const Encoding& known) {
  const std::vector<Units> units = units_of(title, package);
  Package made;
  made.renditions.push_back(write_pictures(title, block, units[kMainRendition], 1));
  for (std::size_t stream = 0; stream < title.audio_streams(); ++stream) {
    made.renditions.push_back(write_sound(title, block, units[rendition_of_audio(stream)],
                                          format_of(title, stream, known)));
  }
  return made;
}

Package key_frame(const Title& title, BlockIndex block, const Package& package) {
  const Timeline& timeline = title.timeline;
  const Segments segments(timeline);
  const FrameIndex until = timeline.frame_at(segments.start_of(segments.of_block(block) + 1));
  Units pictures = std::move(units_of(title, package)[kMainRendition]);
  pictures.resize(1);
  return {{write_pictures(title, block, pictures, until - timeline.first_frame(block))}};
}

}  // namespace kvod::gateway::hls::cmaf
