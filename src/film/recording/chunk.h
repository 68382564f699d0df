#pragma once

#include "base/core/title.h"
#include "film/recording/recording.pb.h"
#include "protocol/wire/block.h"

namespace kvod::recording {

// Each call draws new salts, so no key ever seals two contents, whoever else cuts this block.
Chunk seal_chunk(const Key& key, TitleId title, BlockIndex block, ByteView play, ByteView scan);

// Null unless the chunk holds exactly that block.
wire::BlockRef block_in(const Chunk& chunk, const wire::BlockName& name);

}  // namespace kvod::recording
