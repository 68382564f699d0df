#include "film/capture/cut/sounds.h"

#include "film/ingest/write/sounds.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr std::int64_t kEach = ts::SoundFormat::kAacSamples;
constexpr Ticks kTicksEach = kEach * ts::kTicksPerSecond / SoundReel::kRate;
// Frames of AAC that are encoded and thrown away. With these, the encoder comes to the block's
// edges as one would that had never stopped.
constexpr std::int64_t kRunIn = 4;
constexpr std::int64_t kRunOut = 2;

av::Owned<AVFrame> frame_of(const SoundReel::Samples& samples, std::size_t first) {
  av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_FLTP;
  frame->sample_rate = SoundReel::kRate;
  frame->nb_samples = kEach;
  av_channel_layout_default(&frame->ch_layout, static_cast<int>(samples.size()));
  av::check(av_frame_get_buffer(frame.get(), 0), "make a frame of sound");
  for (std::size_t channel = 0; channel < samples.size(); ++channel) {
    std::copy_n(&samples[channel][first], kEach, reinterpret_cast<float*>(frame->data[channel]));
  }
  return frame;
}

}  // namespace

void encode_sound(const SoundReel& reel, const ingest::Recipe::Sound& track, const Cadence& cadence,
                  BlockIndex block, const Layout& layout,
                  std::vector<std::vector<ts::Sound>>& sounds) {
  const std::ptrdiff_t frames = std::ssize(layout.frames);
  const auto start_of = [&](std::ptrdiff_t place) {
    return to_ticks(cadence.time_of(cadence.first_frame(block) + place));
  };
  const auto first_from = [](Ticks time) { return (time + kTicksEach - 1) / kTicksEach; };
  const Ticks origin = (first_from(start_of(0)) - kRunIn) * kTicksEach;
  const auto sample_at = [&](Ticks time) { return (time - origin) * kEach / kTicksEach; };
  const std::ptrdiff_t count = sample_at((first_from(start_of(frames)) + kRunOut) * kTicksEach);

  SoundReel::Samples samples;
  samples.fill(std::vector<float>(count));
  for (std::ptrdiff_t place = 0; place < frames; ++place) {
    const std::optional<Ticks> offset = layout.frames[place].offset;
    if (!offset) continue;
    reel.copy(static_cast<double>(origin + *offset), layout.frames[place].clock_since,
              place == 0 ? 0 : sample_at(start_of(place)),
              place == frames - 1 ? count : sample_at(start_of(place + 1)), samples);
  }

  std::ptrdiff_t sent = 0;
  const std::unique_ptr<ingest::Sounds> encoder = ingest::encode_sounds(track, [&] {
    return sent == count ? nullptr : frame_of(samples, std::exchange(sent, sent + kEach));
  });
  std::ptrdiff_t place = 0;
  while (std::optional<ingest::Sounds::Timed> encoded = encoder->next()) {
    const Ticks time = origin + to_ticks(encoded->time);
    while (place < frames && time >= start_of(place + 1)) ++place;
    if (time < start_of(0) || place == frames) continue;
    sounds[place].push_back({track.track, time - start_of(place), std::move(encoded->bytes)});
  }
}

}  // namespace kvod::capture
