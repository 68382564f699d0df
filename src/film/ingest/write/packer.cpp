#include "film/ingest/write/packer.h"

#include "film/media/frames.h"

namespace kvod::ingest {

namespace ts = media::ts;

Packer::Packer(const Title& title, std::optional<int> frames_per_block, double stream_kbps,
               const std::filesystem::path& asset)
    : stream_kbps_(stream_kbps),
      timeline_{.rate_num = title.timeline.rate_num, .rate_den = title.timeline.rate_den},
      last_sound_(title.audio_tracks.size(), -1),
      muxer_(title.audio_tracks),
      writer_(asset, title.id, title.key) {
  if (frames_per_block) set_frames_per_block(*frames_per_block);
}

void Packer::add(const ts::Frame& frame) {
  const bool key = ts::traits_of(frame.picture).stands_alone();
  if (!rate_check_ && key && !block_.empty()) set_frames_per_block(std::ssize(block_));
  if (rate_check_ && std::ssize(block_) == timeline_.frames_per_block) close_block();
  if (key != block_.empty()) throw DoesNotFit("its key frames are not evenly spaced");
  if (timeline_.time_of(std::ssize(block_) + 1) > kLongestBlock) {
    throw DoesNotFit("its key frames are over a second apart");
  }
  wrap(frame);
}

Timeline Packer::finish() {
  if (block_.empty()) throw DoesNotFit("none of its pictures could be decoded");
  if (!rate_check_) set_frames_per_block(std::ssize(block_));
  close_block();
  writer_.finish(timeline_);
  return timeline_;
}

void Packer::wrap(const ts::Frame& frame) {
  const ts::Ticks time = ts::to_ticks(timeline_.length());
  muxer_.write_picture(time, frame.picture);
  Bytes bytes = muxer_.take();
  if (block_.empty()) key_frame_ = bytes;

  for (const ts::Sound& sound : frame.sounds) {
    if (!ts::SoundFormat::of(sound.adts)) throw DoesNotFit("its sound has an unusual layout");
    ts::Ticks& last = last_sound_[sound.track];
    last = std::max(last + 1, time + sound.offset);
    muxer_.write_sound(sound.track, last, sound.adts);
  }
  const Bytes sounds = muxer_.take();
  bytes.insert(bytes.end(), sounds.begin(), sounds.end());
  block_.push_back(std::move(bytes));
  ++timeline_.frames;
}

void Packer::set_frames_per_block(int frames) {
  timeline_.frames_per_block = frames;
  if (timeline_.block_length() < kShortestBlock) throw DoesNotFit("its key frames are too close");
  rate_check_.emplace(timeline_, stream_kbps_);
}

void Packer::close_block() {
  const Bytes play = media::Frames::pack(block_);
  const Bytes scan = media::Frames::pack({&key_frame_, 1});
  rate_check_->add(play.size(), scan.size());
  writer_.add(play, scan);
  block_.clear();
}

}  // namespace kvod::ingest
