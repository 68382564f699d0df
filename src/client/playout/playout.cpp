#include "client/playout/playout.h"

#include <algorithm>

#include "client/playout/conditioner.h"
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
      : title_(title), options_(options), clock_(options.start) {
    restart(options.start);
  }

  void restart(Seconds start) {
    clock_ = start;
    soundtrack_.reset();
    muxer_.emplace(chosen_language(title_, options_.audio_track));
    if (!title_.audio_tracks.empty()) soundtrack_.emplace(*muxer_, clock_);
    conditioner_.break_clock();
    follows_.reset();
    last_scan_picture_.reset();
  }

  Bytes present(const box::FrameRun& run) {
    ensure(run.block != nullptr, "the box keeps the bytes that it presents");
    if (run.block != block_) unwrap(run.block);
    if (run.track == wire::Track::kScan) {
      show_scan_picture(run.first_at);
    } else {
      for (FrameIndex frame = run.first; frame <= run.last; ++frame) play(frame);
    }
    return take();
  }

  Bytes hold(Duration duration) {
    advance(to_seconds(duration));
    return take();
  }

  Bytes keep_time(Time now) {
    catch_up_with_scan(now);
    return take();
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
    muxer_->write_picture(ts::to_ticks(clock_),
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

  // How long a scan picture stays is known only as the time passes.
  void catch_up_with_scan(Time now) {
    if (!last_scan_picture_) return;
    const Seconds shown =
        std::min(to_seconds(now - last_scan_picture_->shown_at), kLongestScanPicture);
    advance(std::max(0.0, last_scan_picture_->clock + shown - clock_));
  }

  void show_scan_picture(Time now) {
    catch_up_with_scan(now);
    last_scan_picture_ = {now, clock_};
    muxer_->write_picture(ts::to_ticks(clock_), frames_.front().picture);
    advance(title_.timeline.time_of(1));
    follows_.reset();
  }

  void advance(Seconds time) {
    const Seconds start = clock_;
    const int steps = static_cast<int>(std::ceil(time / Conditioner::kLongestStep - 1e-6));
    for (int step = 1; step <= steps; ++step) {
      conditioner_.add(muxer_->take());
      conditioner_.mark(clock_);
      clock_ = start + time * step / steps;
      if (soundtrack_) soundtrack_->fill_with_silence(clock_);
    }
  }

  Bytes take() {
    conditioner_.add(muxer_->take());
    return conditioner_.take();
  }

  struct ScanPicture {
    Time shown_at;
    Seconds clock = 0;
  };

  Title title_;
  Options options_;
  Seconds clock_;
  std::optional<ts::Muxer> muxer_;
  Conditioner conditioner_;
  std::optional<Soundtrack> soundtrack_;

  std::shared_ptr<const Bytes> block_;
  std::vector<ts::Frame> frames_;      // of that block
  std::optional<FrameIndex> follows_;  // the frame that the player's decoder can take next
  std::optional<Reencoder> reencoder_;
  std::optional<ScanPicture> last_scan_picture_;
};

Playout::Playout(const Title& title, Options options)
    : impl_(std::make_unique<Impl>(title, options)) {}
Playout::~Playout() = default;

Bytes Playout::present(const box::FrameRun& run) { return impl_->present(run); }
Bytes Playout::hold(Duration duration) { return impl_->hold(duration); }
Bytes Playout::keep_time(Time now) { return impl_->keep_time(now); }
void Playout::restart(Seconds start) { impl_->restart(start); }
void Playout::select_audio(std::size_t track) { impl_->select_audio(track); }
Seconds Playout::clock() const { return impl_->clock(); }

}  // namespace kvod::playout
