#include "film/ingest/write/wrapper.h"

#include "film/ingest/plan/fit.h"

namespace kvod::ingest {

namespace ts = media::ts;

Wrapper::Wrapped Wrapper::wrap(const ts::Frame& frame) {
  const FrameIndex key_frame = cadence_.first_frame(cadence_.block_of(frames_));
  const ts::Ticks time = ts::to_ticks(cadence_.time_of(frames_++));
  const ts::Ticks shown =
      ts::to_ticks(cadence_.time_of(key_frame + static_cast<FrameIndex>(frame.shown_as)));
  // Rounding may put the two a tick apart.
  const ts::Ticks decoded = time - frame.decoded_early;
  if (shown < decoded - 1) throw DoesNotFit("a picture is due before it is decoded");
  muxer_.write_picture(shown, std::min(decoded, shown), frame.picture);
  Wrapped wrapped{muxer_.take()};
  wrapped.picture_bytes = wrapped.bytes.size();

  for (const ts::Sound& sound : frame.sounds) {
    if (sound.track >= last_sound_.size()) continue;
    if (!ts::SoundFormat::of(sound.bytes)) throw DoesNotFit("its sound has an unusual layout");
    ts::Ticks& last = last_sound_[sound.track];
    last = std::max(last + 1, time + sound.offset);
    muxer_.write_sound(sound.track, last, sound.bytes);
  }
  const Bytes sounds = muxer_.take();
  wrapped.bytes.insert(wrapped.bytes.end(), sounds.begin(), sounds.end());
  return wrapped;
}

}  // namespace kvod::ingest
