#include "film/ingest/write/sounds.h"

#include <algorithm>
#include <array>

#include "film/ingest/plan/clock.h"
#include "film/ingest/plan/fit.h"
#include "film/ingest/write/converter.h"
#include "film/ingest/write/encoder.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {
namespace {

constexpr int kRate = media::ts::SoundFormat().sample_rate;
constexpr int kSamples = media::ts::SoundFormat::kAacSamples;

// Puts a header on each frame of AAC that lacks one.
class AdtsWrapper {
 public:
  AdtsWrapper() { avformat_new_stream(format_.get(), nullptr); }

  AVCodecParameters* parameters() { return format_->streams[0]->codecpar; }

  Bytes wrap(const AVPacket& bare) {
    const av::Owned<AVPacket> packet = av::to_packet(av::to_bytes(bare));
    packet->pts = packet->dts = frames_++;
    if ((packet->pts == 0 && avformat_write_header(format_.get(), nullptr) < 0) ||
        av_write_frame(format_.get(), packet.get()) < 0) {
      throw DoesNotFit("its sound cannot be put in ADTS");
    }
    avio_flush(io_.get());
    return std::exchange(written_, {});
  }

 private:
  Bytes written_;
  av::Owned<AVIOContext> io_ = av::write_to(written_);
  av::Owned<AVFormatContext> format_ = av::make_output("adts", *io_);
  std::int64_t frames_ = 0;
};

// The survey found that each frame follows the last, so they need only be counted. Before the first
// that is heard there may be some that only prime the decoder.
class CopiedSounds : public Sounds {
 public:
  explicit CopiedSounds(const Stream& stream)
      : stream_(stream), input_(stream.part, stream.index) {}

  std::optional<Timed> next() override {
    const av::Owned<AVPacket> packet = input_.read();
    if (!packet) return std::nullopt;
    const bool aac = stream_.sound.codec == AudioCodec::kAac;
    if (sent_ == 0 && aac) {
      avcodec_parameters_copy(adts_.parameters(), input_.stream(stream_.index).codecpar);
    }
    const Seconds each = media::ts::SoundFormat{.sample_rate = *stream_.sound.sample_rates.begin(),
                                                .codec = stream_.sound.codec}
                             .duration();
    const auto from_first_heard = static_cast<double>(sent_++ - stream_.sound.priming_packets);
    return Timed{stream_.stamps[0].end() + (from_first_heard - 1) * each,
                 aac ? adts_.wrap(*packet) : av::to_bytes(*packet)};
  }

 private:
  const Stream& stream_;
  Input input_;
  AdtsWrapper adts_;
  std::int64_t sent_ = 0;
};

// Says what each channel is for. Where that is unknown, or no loudspeaker's, the first are taken.
std::string source_of_sound(const AVFrame& frame) {
  const int channels = frame.ch_layout.nb_channels;
  AVChannelLayout layout = frame.ch_layout;
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC) av_channel_layout_default(&layout, channels);
  std::string source =
      fmt::format("abuffer=time_base=1/1000000:sample_rate={}:sample_fmt={}:", frame.sample_rate,
                  av_get_sample_fmt_name(static_cast<AVSampleFormat>(frame.format)));
  std::array<char, 1024> name{};
  av_channel_layout_describe(&layout, name.data(), name.size());
  source += layout.order == AV_CHANNEL_ORDER_UNSPEC
                ? fmt::format("channels={}", channels)
                : fmt::format("channel_layout='{}'", name.data());
  if (channels == 1) return source + ",pan=mono|c0=c0";
  const bool has_front = layout.order == AV_CHANNEL_ORDER_NATIVE &&
                         (layout.u.mask & AV_CH_LAYOUT_STEREO) == AV_CH_LAYOUT_STEREO;
  return has_front ? source : source + ",pan=stereo|c0=c0|c1=c1";
}

// The resampler stretches the sound to its timestamps, though by little more than they are known to
// drift, as stretching bends the pitch. Once it is 30 ms out it cuts or pads instead. It would hold
// a long gap in memory, so a gap gets a new resampler.
class SoundFilters {
 public:
  SoundFilters(const Track& track, int channels) : channels_(channels) {
    constexpr double kLeastStretch = 1e-4;
    constexpr double kMostStretch = 0.05;
    for (const Stream* stream : track) {
      stretches_[stream] =
          std::clamp(1.5 * std::abs(drift_of(stream->stamps)), kLeastStretch, kMostStretch);
    }
  }

  std::string operator()(AVFrame& frame, const Stream& stream, std::size_t number) {
    constexpr Seconds kGap = 0.1;
    const Stamp& stamp = stream.stamps[number];
    if (std::abs(stamp.time - std::exchange(end_, stamp.end())) > kGap) ++gaps_;
    // Channels that are added together may pass full scale. To turn all of a film down for that
    // would make its speech 8 dB quieter than that of others.
    const std::string limiter = frame.ch_layout.nb_channels > channels_
                                    ? fmt::format(
                                          "aformat=sample_fmts=dbl:channel_layouts={}c,"
                                          "alimiter=limit=0.89:level=0:latency=1,",
                                          channels_)
                                    : "";
    return fmt::format(
        "{},aresample@{}={}:flags=res:min_comp=0.005:max_soft_comp={}:min_hard_comp=0.03,"
        "{}aformat=sample_fmts=fltp:channel_layouts={}c,abuffersink",
        source_of_sound(frame), gaps_, kRate, stretches_.at(&stream), limiter, channels_);
  }

 private:
  int channels_;
  std::map<const Stream*, double> stretches_;
  Seconds end_ = 0;
  int gaps_ = 0;
};

// It runs without a break from the film's start to the track's end.
class EncodedSounds : public Sounds {
 public:
  EncodedSounds(const Track& track, const Recipe::Sound& recipe)
      : converter_(track, SoundFilters(track, recipe.channels)),
        encoder_(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_AAC))),
        coming_(converter_.next()) {
    encoder_->sample_fmt = AV_SAMPLE_FMT_FLTP;
    encoder_->sample_rate = kRate;
    encoder_->time_base = {1, kRate};
    encoder_->bit_rate = std::int64_t{recipe.kbps} * 1000;
    av_channel_layout_default(&encoder_->ch_layout, recipe.channels);
    av::check(avcodec_open2(encoder_.get(), nullptr, nullptr), "open the AAC encoder");
    avcodec_parameters_from_context(adts_.parameters(), encoder_.get());
  }

  std::optional<Timed> next() override {
    const av::Owned<AVPacket> packet = next_packet(*encoder_, [this] { return next_frame(); });
    if (!packet) return std::nullopt;
    return Timed{seconds(packet->pts, encoder_->time_base), adts_.wrap(*packet)};
  }

 private:
  // Silence, under whatever sound has its time.
  const AVFrame* next_frame() {
    if (!coming_) return nullptr;
    const int channels = encoder_->ch_layout.nb_channels;
    sent_.reset(av_frame_alloc());
    sent_->format = encoder_->sample_fmt;
    sent_->ch_layout = encoder_->ch_layout;
    sent_->nb_samples = kSamples;
    sent_->pts = std::exchange(end_, end_ + kSamples);
    av::check(av_frame_get_buffer(sent_.get(), 0), "encode its sound");
    av_samples_set_silence(sent_->data, 0, kSamples, channels, encoder_->sample_fmt);
    for (; coming_ && coming_->pts < end_; coming_ = converter_.next()) {
      const std::int64_t from = std::max(sent_->pts, coming_->pts);
      const std::int64_t until = coming_->pts + coming_->nb_samples;
      if (until <= from) continue;
      av_samples_copy(sent_->data, coming_->data, static_cast<int>(from - sent_->pts),
                      static_cast<int>(from - coming_->pts),
                      static_cast<int>(std::min(until, end_) - from), channels,
                      encoder_->sample_fmt);
      if (until > end_) break;
    }
    return sent_.get();
  }

  Converter converter_;
  av::Owned<AVCodecContext> encoder_;
  AdtsWrapper adts_;
  av::Owned<AVFrame> coming_;
  av::Owned<AVFrame> sent_;
  std::int64_t end_ = 0;  // in samples
};

}  // namespace

std::unique_ptr<Sounds> make_sounds(const Track& track, const Recipe::Sound& recipe) {
  if (recipe.copied) return std::make_unique<CopiedSounds>(*track[0]);
  return std::make_unique<EncodedSounds>(track, recipe);
}

}  // namespace kvod::ingest
