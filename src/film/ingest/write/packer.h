#pragma once

#include "film/ingest/plan/fit.h"
#include "film/media/asset.h"
#include "film/media/ts/muxer.h"

namespace kvod::ingest {

// Packs frames into the blocks of an asset. It trusts neither the source nor the encoder: `add` and
// `finish` throw DoesNotFit at the first frame or block that breaks a rule in fit.h.
class Packer {
 public:
  // The title gives the frame rate. Without `frames_per_block`, the first block shows it.
  Packer(const Title& title, std::optional<int> frames_per_block, double stream_kbps,
         const std::filesystem::path& asset);

  void add(const media::ts::Frame& frame);
  Timeline finish();

  Seconds packed() const { return timeline_.length(); }

 private:
  void wrap(const media::ts::Frame& frame);
  void set_frames_per_block(int frames);
  void close_block();

  double stream_kbps_;
  Timeline timeline_;
  std::optional<RateCheck> rate_check_;       // once the length of a block is known
  std::vector<media::ts::Ticks> last_sound_;  // of each track
  media::ts::Muxer muxer_;
  media::AssetWriter writer_;
  std::vector<Bytes> block_;
  Bytes key_frame_;
};

}  // namespace kvod::ingest
