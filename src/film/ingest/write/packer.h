#pragma once

#include "film/ingest/plan/recipe.h"
#include "film/ingest/write/wrapper.h"

namespace kvod::ingest {

// A good master spends much on its key frames. Only a scan, which shows nothing else, needs less.
// The block is larger than `most_bytes` only if the encoder can do no better.
Bytes shrunken_scan_block(const media::ts::Frame& key_frame, const Recipe& recipe,
                          double most_bytes);

// Packs frames into the blocks of an asset. It trusts neither the source nor the encoder: `add` and
// `finish` throw DoesNotFit at the first frame or block that breaks a rule in fit.h.
class Packer {
 public:
  // Takes the plaintexts of the next block of each track.
  using Sink = std::function<void(ByteView play, ByteView scan)>;

  // It keeps the reference to the recipe.
  Packer(const Title& title, const Recipe& recipe, double stream_kbps, Sink sink,
         BlockIndex first = 0);

  void add(const media::ts::Frame& frame);
  Timeline finish();

  Seconds packed() const { return recipe_.timeline.time_of(wrapper_.frames()); }

 private:
  Bytes scan_block(const media::ts::Frame& key_frame, ByteView wrapped) const;
  void close_block();

  const Recipe& recipe_;
  RateCheck rate_check_;
  Wrapper wrapper_;
  Sink sink_;
  std::vector<Bytes> block_;
  Bytes scan_block_;
};

}  // namespace kvod::ingest
