#pragma once

#include <memory>

#include "box/observer.h"
#include "core/title.h"

namespace kvod::playout {

enum class Container {
  kMpegTs,
  // For Media Source Extensions, as 'video/mp4; codecs="avc1.640028, mp4a.40.2"' (without the
  // second codec if the title has no audio track). Each result can be appended as it is.
  kFragmentedMp4,
};

// Play that starts inside a block lacks its key frame, so the rest of that block is encoded again.
enum class Splice {
  kLossless,    // the asset's very pictures, in a large burst of a profile that only software plays
  kCompatible,  // all but the same pictures, in High profile, which every player takes
};

struct Options {
  Container container = Container::kMpegTs;
  Splice splice = Splice::kLossless;
  std::size_t audio_track = 0;
};

// Joins what a box presents into one stream of H.264 and AAC for a player that cannot splice. Its
// clock starts at 0 and never jumps: a pause or a seek takes no time, and scans are silent.
// Needs box::Options::keep_bytes. A splice takes tens of milliseconds of the calling thread.
class Playout {
 public:
  // Throws UsageError if the title has audio tracks but not that one.
  Playout(const Title& title, Options options);
  ~Playout();

  // Both return the next bytes of the stream. Throws Error if the block is not real video, as
  // with a generated film.
  Bytes present(const box::FrameRun& run);
  // Lets the clock run on in silence, through a gap or a stall, for a player that keeps to real
  // time. A browser waits by itself, and would stop at the hole in the pictures.
  Bytes hold(Duration duration);

  void select_audio(std::size_t track);

  // When, in the stream, the next frame will be shown. MPEG-TS adds a constant to it.
  Seconds clock() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvod::playout
