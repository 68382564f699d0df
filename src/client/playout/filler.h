#pragma once

#include "film/media/ts/frame.h"

// What a player is given where the film has nothing. Each is encoded once, and lasts for good.
// Safe to use from any thread.
namespace kvod::playout {

// Throws Error if FFmpeg cannot encode that format.
ByteView silent_frame(media::ts::SoundFormat format);

// An H.264 key frame that reads "FILM MISSING". Successive pictures need successive numbers.
ByteView slate_picture(std::int64_t number);

}  // namespace kvod::playout
