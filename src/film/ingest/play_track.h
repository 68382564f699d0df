#pragma once

#include "film/media/asset.h"
#include "film/media/frames.h"
#include "film/media/seal.h"

namespace kvod::ingest {

// The play blocks of an asset file, unsealed. Several threads may read at once.
class PlayTrack {
 public:
  PlayTrack(const std::filesystem::path& asset, const Key& key)
      : file_(asset, media::File::Mode::kRead), index_(media::AssetIndex::read(file_)), key_(key) {}

  const Timeline& timeline() const { return index_.timeline(); }

  // A plaintext that media::Frames can parse. Throws Error.
  Bytes read(BlockIndex number) const {
    const wire::BlockRef block = index_.read_block(
        file_, media::AssetIndex::entry_of({index_.title(), wire::Track::kPlay, number}));
    Bytes plaintext;
    if (!block || !media::unseal(key_, *block, plaintext) || !media::Frames::parse(plaintext)) {
      throw Error("block {} is damaged, or the key is wrong", number);
    }
    return plaintext;
  }

 private:
  media::File file_;
  media::AssetIndex index_;
  Key key_;
};

}  // namespace kvod::ingest
