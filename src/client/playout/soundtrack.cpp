#include "client/playout/soundtrack.h"

#include "client/playout/filler.h"

namespace kvod::playout {
namespace {

namespace ts = media::ts;

// Of one audio frame. Over a half, so that jitter in a film's timestamps cannot flip the choice.
constexpr double kSlack = 0.75;

}  // namespace

void Soundtrack::add(Seconds time, ByteView frame) {
  const std::optional<ts::SoundFormat> format = ts::SoundFormat::of(frame);
  if (!format || format->codec != codec()) return;
  format_ = *format;
  fill_with_silence(time + (1 - kSlack) * format_.duration());
  if (end_ <= time + kSlack * format_.duration()) write(frame);
}

void Soundtrack::fill_with_silence(Seconds until) {
  while (end_ + format_.duration() <= until) write(silent_frame(format_));
}

void Soundtrack::write(ByteView frame) {
  muxer_.write_sound(0, ts::to_ticks(end_), frame);
  end_ += format_.duration();
}

}  // namespace kvod::playout
