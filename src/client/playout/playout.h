#pragma once

#include <memory>

#include "base/core/title.h"
#include "client/box/observer.h"

namespace kvod::playout {

// What becomes of H.264 that starts inside a block, and so lacks its key frame. HEVC always gets
// its very pictures, since the block's others can be sent hidden.
enum class Splice {
  kLossless,  // the asset's very pictures, uncompressed: 3 MB each at 1080p, for a local player
  kHold,      // the last picture stays until the next key frame, which takes no work
};

struct Options {
  Splice splice = Splice::kLossless;
  std::size_t audio_track = 0;
  Seconds start = 0;  // of the clock
};

// Pictures with which H.264 can start at that frame of the block, for `Playout::lead_in`. They take
// about a tenth of a second to make at 1080p, on any thread. Throws Error if it is not real video.
std::vector<Bytes> encode_lead_in(const Timeline& timeline, ByteView block, FrameIndex frame);

// Joins what a box presents into one MPEG-TS of pictures and one audio track, for a player that
// cannot splice. Its clock does not jump: a pause or a seek takes no time, and scans are silent.
// Needs box::Options::keep_bytes. A lossless splice takes tens of milliseconds.
class Playout {
 public:
  // Throws UsageError if the title has audio tracks but not that one.
  Playout(const Title& title, Options options);
  ~Playout();

  // Returns those frames, whole. With a lossless splice, B-frames come only with the next frame
  // that is none, or with `hold`. Throws Error if they are not real video, as in a generated film.
  Bytes present(const box::FrameRun& run);
  // Lets the clock run on in silence, through a gap or a stall, for a player that keeps to real
  // time.
  Bytes hold(Duration duration);
  // Tells a player that has no other way to learn of a gap: a slate, in silence, for these frames.
  Bytes show_slate(FrameIndex frames);
  // Lets the clock run on between the pictures of a scan, for a player that locks to it.
  Bytes keep_time(Time now);
  // Ends the pictures until `restart`. A player holds the last one back until something follows it.
  Bytes finish();
  // Sets the clock, for a player that has been told of a seek. The stream marks the break.
  void restart(Seconds start);
  // After that: the pictures for the frames from the first that is presented to its block's end.
  void lead_in(std::vector<Bytes> pictures);

  // From a Dolby track to one in another codec, this changes the stream's tables.
  void select_audio(std::size_t track);

  // When the next frame will be shown. Timestamps are this plus media::ts::Muxer::kDelay.
  Seconds clock() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvod::playout
