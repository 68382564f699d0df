#pragma once

#include <map>

#include "client/playout/filler.h"
#include "film/media/ts/frame.h"

// MPEG-TS with a film's own timestamps, for where the film has no picture or no sound.
namespace kvod::gateway::hls {

// What stand-ins must have in common with a film, as far as its blocks have shown it.
struct Encoding {
  std::map<std::size_t, media::ts::SoundFormat> sounds;  // by audio stream
  media::ts::Ticks decoded_early = 0;
  // A playlist is read once, and so cannot mark a slate as a discontinuity (RFC 8216, 4.3.2.3).
  std::optional<playout::PictureShape> shape;
};

// The continuity counters of the pictures on either side. At a jump VLC throws good ones away.
struct Joins {
  std::uint8_t before = 0;
  std::optional<std::uint8_t> after;
};

// A guess, until a block has shown it.
media::ts::SoundFormat format_of(const Title& title, std::size_t stream, const Encoding& encoding);

// Empty if the block is damaged.
std::optional<playout::PictureShape> shape_of_block(ByteView plaintext, VideoCodec codec);

// A block's plaintext, in which every picture is the slate. It has no sound.
Bytes slate_block(const Title& title, BlockIndex block, const Encoding& encoding, Joins joins);

// The packets that fill an audio stream from `end`, or the block's start, to the block's end.
Bytes silence_after(Seconds end, const Title& title, BlockIndex block, std::size_t stream,
                    const Encoding& encoding);

}  // namespace kvod::gateway::hls
