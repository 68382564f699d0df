#include "film/capture/cut/sound_reel.h"

namespace kvod::capture {
namespace {

constexpr double kTicksPerSample = 1.0 * media::ts::kTicksPerSecond / SoundReel::kRate;
// Timestamps are rounded, or come from a wall clock, and a join that went by them would click. So a
// frame follows the one before, unless its timestamp leaps by more than the feed's own jitter
// explains, or has been off to one side for a while.
constexpr double kLeastLeap = 0.015 * media::ts::kTicksPerSecond;  // most of a frame of AAC
constexpr double kMostJitter = 0.025 * media::ts::kTicksPerSecond;
constexpr double kLeastJump = 0.1 * media::ts::kTicksPerSecond;
constexpr double kJittersInALeap = 4;
constexpr double kMostDrift = 0.005 * media::ts::kTicksPerSecond;
constexpr int kRunsThatShowDrift = 40;

double ticks_apart(double from, double to) { return std::remainder(to - from, 1.0 * kLap); }

std::string chain_for(const AVFrame& frame, std::optional<int> channel) {
  const std::string pick = channel && frame.ch_layout.nb_channels == 2
                               ? fmt::format("pan=stereo|c0=c{0}|c1=c{0},", *channel)
                               : "";
  std::array<char, 128> layout{};
  AVChannelLayout usual{};
  av_channel_layout_default(&usual, frame.ch_layout.nb_channels);
  const bool is_named = frame.ch_layout.order == AV_CHANNEL_ORDER_NATIVE;
  av_channel_layout_describe(is_named ? &frame.ch_layout : &usual, layout.data(), layout.size());
  return fmt::format(
      "abuffer=time_base=1/90000:sample_rate={}:sample_fmt={}:channel_layout={},"
      "{}aresample={}:rematrix_maxval=1,aformat=sample_fmts=fltp:channel_layouts=stereo,"
      "asettb=1/90000,abuffersink",
      frame.sample_rate, av_get_sample_fmt_name(static_cast<AVSampleFormat>(frame.format)),
      layout.data(), pick, SoundReel::kRate);
}

}  // namespace

double SoundReel::Run::end() const { return time + frame->nb_samples * kTicksPerSample; }

void SoundReel::add(FeedPacket packet) {
  last_arrival_ = packet.arrival;
  waiting_.push(std::move(packet));
}

void SoundReel::drop_before(Date arrival) {
  const Date oldest = arrival - kMostApart;
  while (!waiting_.empty() && waiting_.packets().front().arrival < oldest) waiting_.pop();
  while (!runs_.empty() && runs_.front().arrival < oldest) runs_.pop_front();
}

void SoundReel::wind_to(Date arrival) {
  while (!waiting_.empty() && waiting_.packets().front().arrival < arrival + kMostApart) {
    const FeedPacket packet = waiting_.pop();
    try {
      decode(packet);
    } catch (const Error&) {
      chain_.clear();  // a damaged frame may claim any format, and is then recorded as silence
    }
  }
}

void SoundReel::decode(const FeedPacket& packet) {
  const Bytes& extradata = packet.lineup->at(packet.sound_track.value_or(0)).extradata;
  if (codec_ != packet.codec || extradata_ != extradata) {
    decoder_.emplace(codec_ = packet.codec, extradata_ = extradata);
  }
  if (!decoder_) return;
  decoder_->send(packet.coded.get());
  while (const av::Owned<AVFrame> decoded = decoder_->receive()) {
    if (std::string chain = chain_for(*decoded, packet.channel); chain != chain_) {
      filter_.emplace(chain);
      chain_ = std::move(chain);
    }
    filter_->send(decoded.get());
    while (av::Owned<AVFrame> frame = filter_->receive()) {
      const bool is_timed = decoded->pts != AV_NOPTS_VALUE && frame->pts != AV_NOPTS_VALUE;
      if (is_timed) {
        join({static_cast<double>(wrap(frame->pts)), packet.arrival, std::move(frame)});
      } else if (!runs_.empty()) {
        runs_.push_back({runs_.back().end(), packet.arrival, std::move(frame), runs_.back().error,
                         runs_.back().clock_since});
      }
    }
  }
}

void SoundReel::join(Run run) {
  if (!runs_.empty()) {
    const double error = ticks_apart(runs_.back().end(), run.time);
    const double leap = std::abs(error - runs_.back().error);
    const double most = std::max(kLeastLeap, kJittersInALeap * jitter_);
    jitter_ += (std::min(leap, kMostJitter) - jitter_) / 16;
    run.clock_since = error < -kLeastJump ? run.arrival : runs_.back().clock_since;
    if (leap < most) {
      run.time = runs_.back().end();
      run.error = error;
    }
  }
  runs_.push_back(std::move(run));
  correct_drift();
}

void SoundReel::correct_drift() {
  if (std::ssize(runs_) < kRunsThatShowDrift) return;
  const auto first = runs_.end() - kRunsThatShowDrift;
  const auto [least, most] = std::ranges::minmax_element(first, runs_.end(), {}, &Run::error);
  if (least->error < kMostDrift && most->error > -kMostDrift) return;
  const double drift = (least->error + most->error) / 2;
  for (auto run = first; run != runs_.end(); ++run) {
    run->time += drift;
    run->error -= drift;
  }
}

bool SoundReel::spans(Ticks time) const {
  const auto at = static_cast<double>(time);
  return !runs_.empty() && ticks_apart(runs_.front().time, at) >= 0 &&
         ticks_apart(at, runs_.back().end()) >= 0;
}

bool SoundReel::has(Ticks time) const {
  return std::ranges::any_of(runs_, [time](const Run& run) {
    const double into = ticks_apart(run.time, static_cast<double>(time));
    return into >= 0 && run.time + into <= run.end();
  });
}

bool SoundReel::lacks_until(Ticks time, Date now) const {
  constexpr std::chrono::seconds kOffTheAir{1};
  if (!waiting_.empty() || last_arrival_ < now - kOffTheAir || runs_.empty()) return false;
  const double lacking = ticks_apart(runs_.back().end(), static_cast<double>(time));
  return lacking > 0 && lacking < to_ticks(to_seconds(kMostApart));
}

void SoundReel::copy(double time, Date clock_since, std::ptrdiff_t from, std::ptrdiff_t until,
                     Samples& out) const {
  constexpr double kTieBreak = 0.01;  // so that runs which follow each other are rounded alike
  const auto put = [&](const Run& run) {
    const std::ptrdiff_t start =
        std::lround(ticks_apart(time, run.time) / kTicksPerSample + kTieBreak);
    const std::ptrdiff_t first = std::max(from, start);
    const std::ptrdiff_t count = std::min(until, start + run.frame->nb_samples) - first;
    for (std::size_t channel = 0; count > 0 && channel < out.size(); ++channel) {
      const auto* samples = reinterpret_cast<const float*>(run.frame->data[channel]);
      // The encoder refuses what is no number, as a damaged frame may be.
      std::ranges::transform(std::span(samples + (first - start), count), &out[channel][first],
                             [](float sample) { return std::abs(sample) <= 2 ? sample : 0.F; });
    }
  };
  // Sound from after a later jump stays only where there is no other.
  for (const bool is_later : {true, false}) {
    for (const Run& run : runs_) {
      if ((run.clock_since - kMostApart > clock_since) == is_later) put(run);
    }
  }
}

}  // namespace kvod::capture
