#include "client/playout/playout.h"

#include <algorithm>

#include "client/playout/reencoder.h"
#include "client/playout/soundtrack.h"

namespace kvod::playout {
namespace {

namespace ts = media::ts;

constexpr Seconds kLongestScanPicture = 1;

void require_track(const Title& title, std::size_t track) {
  if (track >= std::max<std::size_t>(1, title.audio_tracks.size())) {
    throw UsageError("\"{}\" has no audio track {}: it has {}, numbered from 0", title.name, track,
                     title.audio_tracks.size());
  }
}

std::span<const std::string> chosen_language(const Title& title, std::size_t track) {
  require_track(title, track);
  return std::span(title.audio_tracks).subspan(track, title.audio_tracks.empty() ? 0 : 1);
}

}  // namespace

class Playout::Impl {
 public:
  Impl(const Title& title, Options options)
      : title_(title),
        options_(options),
        clock_(options.start),
        muxer_(chosen_language(title, options.audio_track)) {
    if (!title.audio_tracks.empty()) soundtrack_.emplace(muxer_, clock_);
  }

  Bytes present(const box::FrameRun& run) {
    ensure(run.block != nullptr, "the box keeps the bytes that it presents");
    if (run.block != block_) unwrap(run.block);
    if (run.track == wire::Track::kScan) {
      show_scan_picture(run.first_at);
    } else {
      for (FrameIndex frame = run.first; frame <= run.last; ++frame) play(frame);
    }
    return muxer_.take();
  }

  Bytes hold(Duration duration) {
    advance(to_seconds(duration));
    return muxer_.take();
  }

  void select_audio(std::size_t track) {
    require_track(title_, track);
    options_.audio_track = track;
  }

  Seconds clock() const { return clock_; }

 private:
  void unwrap(const std::shared_ptr<const Bytes>& block) {
    std::vector<ts::Frame> frames = ts::unwrap_block(*block);
    if (frames.empty()) {
      throw Error("\"{}\" is not real video, so no player can show it", title_.name);
    }
    frames_ = std::move(frames);
    block_ = block;
  }

  void play(FrameIndex index) {
    const std::size_t place = index % title_.timeline.frames_per_block;
    const ts::Frame& frame = frames_.at(place);
    if (place == 0) {
      reencoder_.reset();
    } else if (index != follows_) {
      if (options_.splice == Splice::kHold) return advance(title_.timeline.time_of(1));
      reencoder_.emplace(title_.timeline);
      for (std::size_t unseen = 0; unseen < place; ++unseen) {
        reencoder_->skip(frames_[unseen].picture);
      }
    }
    muxer_.write_picture(ts::to_ticks(clock_),
                         reencoder_ ? reencoder_->convert(frame.picture) : frame.picture);
    for (const ts::Sound& sound : frame.sounds) {
      if (!soundtrack_ || sound.track != options_.audio_track) continue;
      // Only a damaged film has sound far from its picture, and silence would fill the distance.
      const Seconds offset = static_cast<Seconds>(sound.offset) / ts::kTicksPerSecond;
      if (offset <= title_.timeline.block_length() + 1) {
        soundtrack_->add(clock_ + offset, sound.adts);
      }
    }
    advance(title_.timeline.time_of(1));
    follows_ = index + 1;
    last_scan_picture_.reset();
  }

  // How long a scan picture stays is known only when the next one comes.
  void show_scan_picture(Time now) {
    const Seconds frame_time = title_.timeline.time_of(1);
    if (last_scan_picture_) {
      const Seconds shown = std::min(to_seconds(now - *last_scan_picture_), kLongestScanPicture);
      advance(std::max(0.0, shown - frame_time));
    }
    muxer_.write_picture(ts::to_ticks(clock_), frames_.front().picture);
    advance(frame_time);
    follows_.reset();
    last_scan_picture_ = now;
  }

  void advance(Seconds time) {
    clock_ += time;
    if (soundtrack_) soundtrack_->fill_with_silence(clock_);
  }

  Title title_;
  Options options_;
  Seconds clock_;
  ts::Muxer muxer_;
  std::optional<Soundtrack> soundtrack_;

  std::shared_ptr<const Bytes> block_;
  std::vector<ts::Frame> frames_;      // of that block
  std::optional<FrameIndex> follows_;  // the frame that the player's decoder can take next
  std::optional<Reencoder> reencoder_;
  std::optional<Time> last_scan_picture_;
};

Playout::Playout(const Title& title, Options options)
    : impl_(std::make_unique<Impl>(title, options)) {}
Playout::~Playout() = default;

Bytes Playout::present(const box::FrameRun& run) { return impl_->present(run); }
Bytes Playout::hold(Duration duration) { return impl_->hold(duration); }
void Playout::select_audio(std::size_t track) { impl_->select_audio(track); }
Seconds Playout::clock() const { return impl_->clock(); }

}  // namespace kvod::playout
