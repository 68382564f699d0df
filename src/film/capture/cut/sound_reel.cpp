#include "film/capture/cut/sound_reel.h"

namespace kvod::capture {
namespace {

constexpr double kTicksPerSample = 1.0 * media::ts::kTicksPerSecond / SoundReel::kRate;
// How far sound and pictures of one moment may arrive apart, with a block's length.
constexpr std::chrono::seconds kMostSkew{3};
// Timestamps are rounded, and a join that went by them would click.
constexpr double kUnbroken = 0.005 * media::ts::kTicksPerSecond;

double ticks_apart(double from, double to) { return std::remainder(to - from, 1.0 * kLap); }

std::string chain_for(const AVFrame& frame) {
  std::array<char, 128> layout{};
  AVChannelLayout usual{};
  av_channel_layout_default(&usual, frame.ch_layout.nb_channels);
  const bool is_named = frame.ch_layout.order == AV_CHANNEL_ORDER_NATIVE;
  av_channel_layout_describe(is_named ? &frame.ch_layout : &usual, layout.data(), layout.size());
  return fmt::format(
      "abuffer=time_base=1/90000:sample_rate={}:sample_fmt={}:channel_layout={},"
      "aresample={}:rematrix_maxval=1,aformat=sample_fmts=fltp:channel_layouts=stereo,"
      "asettb=1/90000,abuffersink",
      frame.sample_rate, av_get_sample_fmt_name(static_cast<AVSampleFormat>(frame.format)),
      layout.data(), SoundReel::kRate);
}

}  // namespace

double SoundReel::Run::end() const { return time + frame->nb_samples * kTicksPerSample; }

void SoundReel::add(FeedPacket packet) {
  language_ = packet.language;
  last_arrival_ = packet.arrival;
  waiting_.push(std::move(packet));
}

void SoundReel::wind_to(Date arrival) {
  while (!waiting_.empty() && waiting_.packets().front().arrival < arrival + kMostSkew) {
    const FeedPacket packet = waiting_.pop();
    try {
      if (packet.arrival > arrival - kMostSkew) decode(packet);
    } catch (const Error&) {
      chain_.clear();  // a damaged frame may claim any format, and is then recorded as silence
    }
  }
  while (!runs_.empty() && runs_.front().arrival < arrival - kMostSkew) runs_.pop_front();
}

void SoundReel::decode(const FeedPacket& packet) {
  if (std::exchange(codec_, packet.codec) != packet.codec) decoder_.emplace(codec_);
  if (!decoder_) return;
  decoder_->send(packet.coded.get());
  while (const av::Owned<AVFrame> decoded = decoder_->receive()) {
    if (std::string chain = chain_for(*decoded); chain != chain_) {
      filter_.emplace(chain);
      chain_ = std::move(chain);
    }
    filter_->send(decoded.get());
    while (av::Owned<AVFrame> frame = filter_->receive()) {
      const bool is_timed = decoded->pts != AV_NOPTS_VALUE && frame->pts != AV_NOPTS_VALUE;
      if (!is_timed && runs_.empty()) continue;
      auto time = static_cast<double>(wrap(frame->pts));
      if (!runs_.empty() &&
          (!is_timed || std::abs(ticks_apart(runs_.back().end(), time)) < kUnbroken)) {
        time = runs_.back().end();
      }
      runs_.push_back({time, packet.arrival, std::move(frame)});
    }
  }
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
  return lacking > 0 && lacking < to_ticks(to_seconds(kMostSkew));
}

void SoundReel::copy(double time, std::ptrdiff_t from, std::ptrdiff_t until, Samples& out) const {
  constexpr double kTieBreak = 0.01;  // so that runs which follow each other are rounded alike
  for (const Run& run : runs_) {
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
  }
}

}  // namespace kvod::capture
