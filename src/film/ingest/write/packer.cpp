#include "film/ingest/write/packer.h"

#include "film/ingest/write/pictures.h"
#include "film/media/frames.h"

namespace kvod::ingest {
namespace {

namespace ts = media::ts;

Bytes pack_alone(const Bytes& frame) { return media::Frames::pack({&frame, 1}); }

}  // namespace

// The encoder keeps to its aim only nearly, and at low rates the tables of MPEG-TS count too.
Bytes shrunken_scan_block(const ts::Frame& key_frame, const Recipe& recipe, double most_bytes) {
  Bytes block;
  for (const double share : {0.85, 0.6, 0.3}) {
    const ts::Frame smaller{
        .picture = shrink_key_frame(key_frame.picture, recipe, share * most_bytes),
        .decoded_early = key_frame.decoded_early};
    block = pack_alone(Wrapper(recipe.timeline, {}, 0, recipe.codec).wrap(smaller).bytes);
    if (static_cast<double>(block.size()) <= most_bytes) break;
  }
  return block;
}

Packer::Packer(const Title& title, const Recipe& recipe, double stream_kbps, Sink sink,
               BlockIndex first)
    : recipe_(recipe),
      rate_check_(recipe.timeline, stream_kbps),
      wrapper_(recipe.timeline, ts::audio_streams_of(title), recipe.timeline.first_frame(first),
               recipe.codec),
      sink_(std::move(sink)) {}

void Packer::add(const ts::Frame& frame) {
  if (std::ssize(block_) == recipe_.timeline.frames_per_block) close_block();
  if (block_.empty() &&
      (frame.shown_as != 0 || !ts::traits_of(frame.picture, recipe_.codec).stands_alone())) {
    throw DoesNotFit("its groups of pictures are not closed");
  }
  auto [bytes, picture_bytes] = wrapper_.wrap(frame);
  if (block_.empty()) scan_block_ = scan_block(frame, ByteView(bytes).first(picture_bytes));
  block_.push_back(std::move(bytes));
}

Timeline Packer::finish() {
  if (block_.empty()) throw DoesNotFit("none of its pictures could be decoded");
  close_block();
  Timeline timeline = recipe_.timeline;
  timeline.extent.end = wrapper_.frames();
  return timeline;
}

Bytes Packer::scan_block(const ts::Frame& key_frame, ByteView wrapped) const {
  Bytes block = pack_alone({wrapped.begin(), wrapped.end()});
  const double most = rate_check_.most_scan_bytes();
  if (static_cast<double>(block.size()) <= most || recipe_.encoding) return block;
  return shrunken_scan_block(key_frame, recipe_, most);
}

void Packer::close_block() {
  const Bytes play = media::Frames::pack(block_);
  rate_check_.require(play.size(), scan_block_.size());
  sink_(play, scan_block_);
  block_.clear();
}

}  // namespace kvod::ingest
