#include "client/playout/playout.h"

#include <algorithm>

#include "client/playout/conditioner.h"
#include "client/playout/filler.h"
#include "client/playout/hider.h"
#include "client/playout/reencoder.h"
#include "client/playout/soundtrack.h"

namespace kvod::playout {
namespace {

namespace ts = media::ts;

constexpr Seconds kLongestScanPicture = 1;
// Between the decoding of hidden pictures. FFmpeg warns of a step a thousand times the mean so far.
constexpr ts::Ticks kLeastStep = 4;

void require_track(const Title& title, std::size_t track) {
  if (track >= std::max<std::size_t>(1, title.audio_tracks.size())) {
    throw UsageError("\"{}\" has no audio track {}: it has {}, numbered from 0", title.name, track,
                     title.audio_tracks.size());
  }
}

// Whether the first `count` pictures to be decoded are also the first to be shown.
bool can_cut_after(std::span<const ts::Frame> block, std::size_t count) {
  return std::ranges::all_of(block.first(count),
                             [count](const ts::Frame& frame) { return frame.shown_as < count; });
}

}  // namespace

class Playout::Impl {
 public:
  Impl(const Title& title, Options options)
      : title_(title), options_(options), clock_(options.start) {
    require_track(title_, options.audio_track);
    restart(options.start);
  }

  void restart(Seconds start) {
    clock_ = start;
    open_muxer();
    conditioner_.break_clock();
    last_decoded_ = std::numeric_limits<ts::Ticks>::min();
    follows_.reset();
    last_scan_picture_.reset();
    lead_in_.clear();
  }

  void lead_in(std::vector<Bytes> pictures) { lead_in_ = std::move(pictures); }

  Bytes present(const box::FrameRun& run) {
    ensure(run.block != nullptr, "the box keeps the bytes that it presents");
    const bool scan = run.track == wire::Track::kScan;
    if (scan || run.first != follows_) break_off();
    if (!follows_ || place_of(run.first) == 0) begin_block(*run.block, place_of(run.first));
    if (scan) {
      show_scan_picture(run.first_at);
    } else {
      for (FrameIndex frame = run.first; frame <= run.last; ++frame) play(frame);
    }
    return take();
  }

  Bytes hold(Duration duration) {
    break_off();
    advance(to_seconds(duration));
    return take();
  }

  Bytes show_slate(FrameIndex frames) {
    break_off();
    while (frames-- > 0) {
      write_picture(slate_picture(slate_pictures_++, title_.video), 0);
      advance(title_.timeline.time_of(1));
    }
    return take();
  }

  Bytes keep_time(Time now) {
    catch_up_with_scan(now);
    return take();
  }

  Bytes finish() {
    break_off();
    conditioner_.add(muxer_->take());
    conditioner_.end_sequence(title_.video.codec);
    return take();
  }

  void select_audio(std::size_t track) {
    require_track(title_, track);
    options_.audio_track = track;
    if (!soundtrack_ || heard_stream()) return;
    conditioner_.add(muxer_->take());
    ++tables_version_;
    open_muxer();
  }

  Seconds clock() const { return clock_; }

 private:
  void open_muxer() {
    const std::vector<ts::AudioStream> streams = ts::audio_streams_of(title_);
    const auto chosen = std::span(streams).subspan(options_.audio_track, streams.empty() ? 0 : 1);
    soundtrack_.reset();
    muxer_.emplace(chosen, title_.video.codec, tables_version_);
    if (!chosen.empty()) soundtrack_.emplace(*muxer_, chosen[0].traits.codec, clock_);
  }

  // The chosen track in the codec that the player is decoding, since few take well to a change.
  std::optional<std::size_t> heard_stream() const {
    const std::size_t track = options_.audio_track;
    if (!soundtrack_) return std::nullopt;
    if (soundtrack_->codec() == AudioCodec::kAac) return title_.aac_stream(track);
    return soundtrack_->codec() == title_.audio(track).codec ? std::optional(track) : std::nullopt;
  }

  std::size_t place_of(FrameIndex frame) const { return frame % title_.timeline.frames_per_block; }

  bool can_hide() const { return title_.video.codec == VideoCodec::kHevc; }
  bool is_shown(const ts::Frame& frame) const {
    return frame.shown_as >= first_shown_ && frame.shown_as < end_shown_;
  }

  void begin_block(ByteView block, std::size_t place) {
    reencoder_.reset();
    hider_.reset();
    frames_ = ts::unwrap_block(block);
    if (frames_.empty()) {
      throw Error("\"{}\" is not real video, so no player can show it", title_.name);
    }
    decoded_early_ = static_cast<Seconds>(frames_[0].decoded_early) / ts::kTicksPerSecond;
    sent_ = place;
    written_ = 0;
    first_shown_ = place;
    end_shown_ = frames_.size();
    spliced_ = place > 0 && !can_hide();
  }

  // B-frames go after a later picture, which the box may never present. So to be lossless, they
  // wait until it has.
  void play(FrameIndex index) {
    const std::size_t presented = place_of(index) + 1;
    if (presented > frames_.size()) throw Error("\"{}\" lacks frame {}", title_.name, index);
    if (spliced_ || options_.splice == Splice::kHold || can_cut_after(frames_, presented)) {
      while (sent_ < presented) send_next();
    }
    follows_ = index + 1;
    last_scan_picture_.reset();
  }

  // Leaves the player with no picture that waits for another, and none that it is owed.
  void break_off() {
    if (!follows_) return;
    const std::size_t presented = place_of(*std::exchange(follows_, std::nullopt) - 1) + 1;
    if (can_hide() && options_.splice == Splice::kLossless) return hide_from(presented);
    while (!spliced_ && !can_cut_after(frames_, sent_)) send_next();
    spliced_ = true;
    while (sent_ < presented) send_next();
    lead_in_.clear();
  }

  void hide_from(std::size_t place) {
    end_shown_ = place;
    while (sent_ < place) send_next();
    for (std::size_t late = written_; late < frames_.size(); ++late) {
      if (is_shown(frames_[late])) write_up_to(late, place);
    }
  }

  // The block's own pictures, in the order of decoding. The clock stands at `place`.
  void write_up_to(std::size_t last, std::size_t place) {
    for (; written_ <= last; ++written_) {
      const ts::Frame& frame = frames_[written_];
      const bool shown = is_shown(frame);
      if (!shown && !hider_) {
        hider_.emplace();
        for (const ts::Frame& each : std::span(frames_).first(written_)) hider_->pass(each.picture);
      }
      const Seconds later =
          shown ? title_.timeline.time_of(static_cast<FrameIndex>(frame.shown_as - place)) : 0;
      if (hider_) {
        write_picture(hider_->rewrite(frame.picture, shown), later);
      } else {
        write_picture(frame.picture, later);
      }
    }
  }

  void send_next() {
    const std::size_t place = sent_++;
    const ts::Frame& frame = frames_[place];
    const Timeline& timeline = title_.timeline;
    if (!spliced_) {
      write_up_to(place, place);
    } else if (const std::size_t left = frames_.size() - place; left <= lead_in_.size()) {
      write_picture(lead_in_[lead_in_.size() - left], 0);
    } else if (options_.splice == Splice::kLossless) {
      if (!reencoder_) reencoder_.emplace(timeline, frames_);
      write_picture(reencoder_->convert(place, raw_pictures_++), 0);
    } else {
      return advance(timeline.time_of(1));
    }
    for (const ts::Sound& sound : frame.sounds) {
      if (!soundtrack_ || sound.track != heard_stream()) continue;
      // Only a damaged film has sound far from its picture, and silence would fill the distance.
      const Seconds offset = static_cast<Seconds>(sound.offset) / ts::kTicksPerSecond;
      if (offset <= timeline.block_length() + 1) soundtrack_->add(clock_ + offset, sound.bytes);
    }
    advance(timeline.time_of(1));
  }

  void write_picture(ByteView picture, Seconds shown_later) {
    const ts::Ticks decoded =
        std::max(last_decoded_ + kLeastStep, ts::to_ticks(clock_ - decoded_early_));
    last_decoded_ = decoded;
    muxer_->write_picture(std::max(decoded, ts::to_ticks(clock_ + shown_later)), decoded, picture);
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
    write_picture(frames_.front().picture, 0);
    advance(title_.timeline.time_of(1));
  }

  void advance(Seconds time) {
    const Seconds start = clock_;
    const int steps = static_cast<int>(std::ceil(time / Conditioner::kLongestStep - 1e-6));
    for (int step = 1; step <= steps; ++step) {
      conditioner_.add(muxer_->take());
      conditioner_.mark(clock_ - decoded_early_);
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
  int tables_version_ = 0;
  Conditioner conditioner_;
  std::optional<Soundtrack> soundtrack_;

  std::vector<ts::Frame> frames_;      // of the block that is playing
  std::size_t sent_ = 0;               // how many of them are behind the clock
  bool spliced_ = false;               // the player cannot decode the rest of them as they are
  std::optional<FrameIndex> follows_;  // the frame with which play goes on unbroken
  Seconds decoded_early_ = 0;
  ts::Ticks last_decoded_ = 0;
  std::size_t written_ = 0;      // how many of the block's own pictures the player has
  std::size_t first_shown_ = 0;  // places in the block, outside which pictures are hidden
  std::size_t end_shown_ = 0;
  std::optional<Hider> hider_;
  std::optional<Reencoder> reencoder_;
  std::vector<Bytes> lead_in_;  // until play is first broken off
  std::int64_t raw_pictures_ = 0;
  std::int64_t slate_pictures_ = 0;
  std::optional<ScanPicture> last_scan_picture_;
};

std::vector<Bytes> encode_lead_in(const Timeline& timeline, ByteView block, FrameIndex frame) {
  const std::vector<ts::Frame> frames = ts::unwrap_block(block);
  return Reencoder(timeline, frames).compress_from(frame % timeline.frames_per_block, block.size());
}

Playout::Playout(const Title& title, Options options)
    : impl_(std::make_unique<Impl>(title, options)) {}
Playout::~Playout() = default;

Bytes Playout::present(const box::FrameRun& run) { return impl_->present(run); }
Bytes Playout::hold(Duration duration) { return impl_->hold(duration); }
Bytes Playout::show_slate(FrameIndex frames) { return impl_->show_slate(frames); }
Bytes Playout::keep_time(Time now) { return impl_->keep_time(now); }
Bytes Playout::finish() { return impl_->finish(); }
void Playout::restart(Seconds start) { impl_->restart(start); }
void Playout::lead_in(std::vector<Bytes> pictures) { impl_->lead_in(std::move(pictures)); }
void Playout::select_audio(std::size_t track) { impl_->select_audio(track); }
Seconds Playout::clock() const { return impl_->clock(); }

}  // namespace kvod::playout
