#pragma once

#include "film/ingest/read/caption_reader.h"
#include "film/media/ts/frame.h"

namespace kvod::capture {

// Gives the reader the closed captions in one block of H.264, without decoding its pictures.
void read_captions(std::span<const media::ts::Frame> block, ingest::CaptionReader& reader);

}  // namespace kvod::capture
