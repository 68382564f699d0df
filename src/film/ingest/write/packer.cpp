#include "film/ingest/write/packer.h"

#include "film/ingest/write/pictures.h"
#include "film/media/frames.h"

namespace kvod::ingest {

namespace ts = media::ts;

Packer::Packer(const Title& title, const Recipe& recipe, double stream_kbps, Sink sink,
               BlockIndex first)
    : recipe_(recipe),
      rate_check_(recipe.timeline, stream_kbps),
      wrapper_(recipe.timeline, ts::audio_streams_of(title), recipe.timeline.first_frame(first)),
      sink_(std::move(sink)) {}

void Packer::add(const ts::Frame& frame) {
  if (std::ssize(block_) == recipe_.timeline.frames_per_block) close_block();
  if (block_.empty() && (frame.shown_as != 0 || !ts::traits_of(frame.picture).stands_alone())) {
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

// A good master spends much on its key frames. Only a scan, which shows nothing else, needs less.
Bytes Packer::scan_block(const ts::Frame& key_frame, ByteView wrapped) const {
  constexpr double kShareAimedAt = 0.85;
  const auto pack = [](const Bytes& frame) { return media::Frames::pack({&frame, 1}); };
  Bytes block = pack({wrapped.begin(), wrapped.end()});
  const double most = rate_check_.most_scan_bytes();
  if (static_cast<double>(block.size()) <= most || recipe_.encoding) return block;
  const ts::Frame smaller{
      .picture = shrink_key_frame(key_frame.picture, recipe_, kShareAimedAt * most),
      .decoded_early = key_frame.decoded_early};
  return pack(Wrapper(recipe_.timeline, {}).wrap(smaller).bytes);
}

void Packer::close_block() {
  const Bytes play = media::Frames::pack(block_);
  rate_check_.add(play.size(), scan_block_.size());
  sink_(play, scan_block_);
  block_.clear();
}

}  // namespace kvod::ingest
