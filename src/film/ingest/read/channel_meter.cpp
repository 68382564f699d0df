#include "film/ingest/read/channel_meter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

namespace kvod::ingest {
namespace {

constexpr float kSilence = 1e-3F;          // -60 dB, which dither stays under
constexpr double kHighestBassHz = 150;     // effects are cut off at 120
constexpr int kTraceStep = 479;            // a prime, so that no test tone is in step with it
constexpr double kLeastCorrelation = 0.3;  // a mix has more, or it would thin out in mono

// Sound may pass through any value once, but bursts keep coming, a frame of the codec apart.
constexpr int kEnoughBursts = 4;
constexpr std::int64_t kShortestBurst = 256;
constexpr std::int64_t kLongestBurst = 16'384;

constexpr float word(std::uint32_t left_aligned) {
  return static_cast<float>(static_cast<std::int32_t>(left_aligned)) / 2147483648.0F;
}

// SMPTE 337's two sync words, in 16, 20 and 24 bits. Each channel of a pair has one, after zeros.
// The last two are the first two, wrapped with their bytes in the wrong order.
constexpr std::array kSyncWords{word(0xF8720000), word(0x4E1F0000), word(0x6F872000),
                                word(0x54E1F000), word(0x96F87200), word(0xA54E1F00),
                                word(0x72F80000), word(0x1F4E0000)};

// DTS may also come bare, in words of 16 or 14 bits.
bool is_dts_sync(float left, float right) {
  return (left == word(0x7FFE0000) && right == word(0x80010000)) ||
         (left == word(0x1FFF0000) && right == word(0xE8000000));
}

template <typename Sample>
std::vector<float> samples_as(const AVFrame& frame, int channel, float zero, float full_scale) {
  const bool planar = av_sample_fmt_is_planar(static_cast<AVSampleFormat>(frame.format)) != 0;
  const auto* first = reinterpret_cast<const Sample*>(frame.extended_data[planar ? channel : 0]) +
                      (planar ? 0 : channel);
  const std::size_t step = planar ? 1 : frame.ch_layout.nb_channels;
  std::vector<float> samples(frame.nb_samples);
  for (std::size_t at = 0; at < samples.size(); ++at) {
    samples[at] = (static_cast<float>(first[at * step]) - zero) / full_scale;
  }
  return samples;
}

std::vector<float> samples_of(const AVFrame& frame, int channel) {
  switch (av_get_packed_sample_fmt(static_cast<AVSampleFormat>(frame.format))) {
    case AV_SAMPLE_FMT_U8:
      return samples_as<std::uint8_t>(frame, channel, 0x1p7F, 0x1p7F);
    case AV_SAMPLE_FMT_S16:
      return samples_as<std::int16_t>(frame, channel, 0, 0x1p15F);
    case AV_SAMPLE_FMT_S32:
      return samples_as<std::int32_t>(frame, channel, 0, 0x1p31F);
    case AV_SAMPLE_FMT_S64:
      return samples_as<std::int64_t>(frame, channel, 0, 0x1p63F);
    case AV_SAMPLE_FMT_DBL:
      return samples_as<double>(frame, channel, 0, 1);
    default:
      return samples_as<float>(frame, channel, 0, 1);
  }
}

double dot_product(std::span<const float> a, std::span<const float> b) {
  a = a.first(std::min(a.size(), b.size()));
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

}  // namespace

void ChannelMeter::add(std::span<const float> samples, int sample_rate) {
  double slopes = 0;
  for (std::size_t at = 0; at < samples.size(); ++at) {
    const float sample = samples[at];
    if (zeros_ == 2 && sample != 0 && std::ranges::count(kSyncWords, sample) > 0) note_burst(at);
    zeros_ = sample == 0 ? std::min(zeros_ + 1, 2) : 0;
    peak_ = std::max(peak_, std::abs(sample));
    energy_ += double{sample} * sample;
    slopes += double{sample - last_} * (sample - last_);
    last_ = sample;
  }
  energy_of_slope_ += slopes * sample_rate * sample_rate;
  for (std::size_t at = trace_.size() * kTraceStep - samples_; at < samples.size();
       at += kTraceStep) {
    trace_.push_back(samples[at]);
  }
  samples_ += std::ssize(samples);
}

void ChannelMeter::note_burst(std::size_t offset) {
  if (is_data()) return;
  const std::int64_t now = samples_ + static_cast<std::int64_t>(offset);
  const std::int64_t since = now - std::exchange(last_burst_, now);
  bursts_in_a_row_ = since >= kShortestBurst && since <= kLongestBurst ? bursts_in_a_row_ + 1 : 1;
}

bool ChannelMeter::is_silent() const { return peak_ < kSilence; }

// A tone's slope is 2 pi times its pitch times its level.
bool ChannelMeter::is_only_bass() const {
  return !is_silent() &&
         std::sqrt(energy_of_slope_ / energy_) < 2 * std::numbers::pi * kHighestBassHz;
}

bool ChannelMeter::is_data() const { return bursts_in_a_row_ >= kEnoughBursts; }

bool ChannelMeter::sounds_like(const ChannelMeter& other) const {
  constexpr std::size_t kStretch = 400;  // 4 s, in which chance gives a correlation of 0.05
  const std::size_t length = std::min(trace_.size(), other.trace_.size());
  const std::size_t stretch = std::clamp<std::size_t>(length, 1, kStretch);
  int heard = 0;
  int alike = 0;
  for (std::size_t first = 0; first + stretch <= length; first += stretch) {
    const auto own = std::span(trace_).subspan(first, stretch);
    const auto others = std::span(other.trace_).subspan(first, stretch);
    const double energy = dot_product(own, own) + dot_product(others, others);
    if (energy < static_cast<double>(stretch) * kSilence * kSilence) continue;
    ++heard;
    if (dot_product(own, others) > kLeastCorrelation * energy / 2) ++alike;
  }
  return heard > 0 && 10 * alike >= 9 * heard;
}

double ChannelMeter::correlation_with(const ChannelMeter& other) const {
  const double energies = dot_product(trace_, trace_) * dot_product(other.trace_, other.trace_);
  return energies > 0 ? dot_product(trace_, other.trace_) / std::sqrt(energies) : 0;
}

bool ChannelMeter::carries(const ChannelMeter& other) const {
  return correlation_with(other) > kLeastCorrelation;
}

void measure(const AVFrame& frame, std::vector<ChannelMeter>& meters) {
  meters.resize(frame.ch_layout.nb_channels);
  std::vector<std::vector<float>> channels;
  channels.reserve(meters.size());
  for (int channel = 0; channel < std::ssize(meters); ++channel) {
    channels.push_back(samples_of(frame, channel));
  }
  for (std::size_t left = 0; left + 1 < meters.size(); left += 2) {
    for (std::size_t at = 0; at < channels[left].size(); ++at) {
      if (!is_dts_sync(channels[left][at], channels[left + 1][at])) continue;
      meters[left].note_burst(at);
      meters[left + 1].note_burst(at);
    }
  }
  for (std::size_t channel = 0; channel < meters.size(); ++channel) {
    meters[channel].add(channels[channel], frame.sample_rate);
  }
}

bool is_dual_mono(AVCodecID codec, ByteView packet) {
  constexpr std::size_t kLongestHeader = 12;
  if (packet.size() < kLongestHeader) return false;
  switch (codec) {
    case AV_CODEC_ID_MP1:
    case AV_CODEC_ID_MP2:
    case AV_CODEC_ID_MP3:  // ISO 11172-3, 2.4.2.3: mode is dual_channel
      return packet[0] == 0xFF && packet[3] >> 6 == 2;
    case AV_CODEC_ID_AC3:
    case AV_CODEC_ID_EAC3: {  // ATSC A/52, 5.4.2.3: acmod is 1+1
      const bool enhanced = packet[5] >> 3 > 10;
      return packet[0] == 0x0B && (enhanced ? packet[4] >> 1 & 7 : packet[6] >> 5) == 0;
    }
    case AV_CODEC_ID_AAC: {  // ISO 13818-7: two single channels, in place of a pair
      constexpr int kSingleChannel = 0;
      constexpr int kProgramConfig = 5;
      const bool adts = packet[0] == 0xFF;
      const ByteView block = packet.subspan(!adts ? 0 : (packet[1] & 1) != 0 ? 7 : 9);
      const int front_elements = (block[1] & 7) << 1 | block[2] >> 7;
      return block[0] >> 5 == kSingleChannel ||
             (block[0] >> 5 == kProgramConfig && front_elements == 2);
    }
    default:
      return false;
  }
}

}  // namespace kvod::ingest
