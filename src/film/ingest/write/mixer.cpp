#include "film/ingest/write/mixer.h"

extern "C" {
#include <libavutil/downmix_info.h>
}

#include <algorithm>
#include <array>

#include "film/ingest/plan/clock.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {
namespace {

constexpr int kRate = media::ts::SoundFormat().sample_rate;
constexpr int kSamples = media::ts::SoundFormat::kAacSamples;

std::string source_of(const AVChannelLayout& layout, int sample_rate, int format) {
  std::array<char, 1024> name{};
  av_channel_layout_describe(&layout, name.data(), name.size());
  return fmt::format("abuffer=time_base=1/1000000:sample_rate={}:sample_fmt={}:{}", sample_rate,
                     av_get_sample_fmt_name(static_cast<AVSampleFormat>(format)),
                     layout.order == AV_CHANNEL_ORDER_UNSPEC
                         ? fmt::format("channels={}", layout.nb_channels)
                         : fmt::format("channel_layout='{}'", name.data()));
}

// Matroska and AVI have their channels in the order of WAVE. Of a codec's channels that are no
// loudspeaker's, as in ambisonics, the first are taken.
std::string source_with_speakers(const AVFrame& frame) {
  const int channels = frame.ch_layout.nb_channels;
  AVChannelLayout layout = frame.ch_layout;
  if (layout.order == AV_CHANNEL_ORDER_UNSPEC) av_channel_layout_default(&layout, channels);
  const std::string source = source_of(layout, frame.sample_rate, frame.format);
  if (channels == 1) return source + ",pan=mono|c0=c0";
  const bool has_front = layout.order == AV_CHANNEL_ORDER_NATIVE &&
                         (layout.u.mask & AV_CH_LAYOUT_STEREO) == AV_CH_LAYOUT_STEREO;
  return has_front ? source : source + ",pan=stereo|c0=c0|c1=c1";
}

// Channels that are added together may pass full scale. To turn all of a film down for that would
// make its speech 8 dB quieter than that of others.
std::string fold(int from, int to) {
  const std::string limiter = fmt::format(
      "aformat=sample_fmts=dbl:channel_layouts={}c,alimiter=limit=0.89:level=0:latency=1,", to);
  return fmt::format("{}aformat=sample_fmts=fltp:channel_layouts={}c", from > to ? limiter : "",
                     to);
}

// The resampler's options for the levels at which Dolby sound asks to be mixed to stereo.
std::string levels_of_downmix(const AVFrame& frame) {
  const AVFrameSideData* data = av_frame_get_side_data(&frame, AV_FRAME_DATA_DOWNMIX_INFO);
  if (data == nullptr) return "";
  const auto& levels = *reinterpret_cast<const AVDownmixInfo*>(data->data);
  return fmt::format(":clev={:.3f}:slev={:.3f}", levels.center_mix_level,
                     levels.surround_mix_level);
}

// The resampler stretches the sound to its timestamps, though by little more than they are known to
// drift, as stretching bends the pitch. Once it is 30 ms out it cuts or pads instead. It would hold
// a long gap in memory, so a gap gets a new resampler.
class SoundFilters {
 public:
  SoundFilters(const SoundTrack::Feed& feed, int channels)
      : channels_(channels), is_routed_(!feed.routes.empty()) {
    constexpr double kLeastStretch = 1e-4;
    constexpr double kMostStretch = 0.05;
    for (const Stream* stream : feed.streams) {
      stretches_[stream] =
          std::clamp(1.5 * std::abs(drift_of(stream->stamps)), kLeastStretch, kMostStretch);
    }
  }

  std::string operator()(AVFrame& frame, const Stream& stream, std::size_t number) {
    constexpr Seconds kGap = 0.1;
    const Stamp& stamp = stream.stamps[number];
    if (std::abs(stamp.time - std::exchange(end_, stamp.end())) > kGap) ++gaps_;
    const std::string resampler =
        fmt::format("aresample@{}={}:flags=res:min_comp=0.005:max_soft_comp={}:min_hard_comp=0.03",
                    gaps_, kRate, stretches_.at(&stream));
    const int channels = frame.ch_layout.nb_channels;
    if (is_routed_ && channels == channels_) {
      if (channels > 64) throw Error("{} has over 64 channels", stream.name);
      // Routes go by number. The resampler needs some layout, and keeps any as it is.
      av_channel_layout_uninit(&frame.ch_layout);
      av_channel_layout_from_mask(&frame.ch_layout, ~std::uint64_t{0} >> (64 - channels));
      return fmt::format("{},{},aformat=sample_fmts=fltp,abuffersink",
                         source_of(frame.ch_layout, frame.sample_rate, frame.format), resampler);
    }
    return fmt::format("{},{}{},{},abuffersink", source_with_speakers(frame), resampler,
                       channels > 2 && channels_ == 2 ? levels_of_downmix(frame) : "",
                       fold(channels, channels_));
  }

 private:
  int channels_;
  bool is_routed_;
  std::map<const Stream*, double> stretches_;
  Seconds end_ = 0;
  int gaps_ = 0;
};

}  // namespace

Mixer::Mixer(const SoundTrack& track, int channels) {
  if (track.is_routed()) {
    av_channel_layout_from_mask(&layout_, track.speakers());
    fold_.emplace(fmt::format("{},{},asetnsamples={},abuffersink",
                              source_of(layout_, kRate, AV_SAMPLE_FMT_FLTP),
                              fold(layout_.nb_channels, channels), kSamples));
  } else {
    av_channel_layout_default(&layout_, channels);
  }
  for (const SoundTrack::Feed& from : track.feeds) {
    const int width =
        track.is_routed() ? longest_of(from.streams).sound.usual_channels() : channels;
    feeds_.push_back({.converter = Converter(from.streams, SoundFilters(from, width))});
    Feed& feed = feeds_.back();
    for (const auto& [channel, speaker] : from.routes) {
      feed.planes.emplace_back(channel, av_channel_layout_index_from_channel(&layout_, speaker));
    }
    for (int plane = 0; from.routes.empty() && plane < width; ++plane) {
      feed.planes.emplace_back(plane, plane);
    }
    feed.coming = feed.converter.next();
  }
}

av::Owned<AVFrame> Mixer::next() {
  if (!fold_) return gather();
  for (;;) {
    if (av::Owned<AVFrame> frame = fold_->receive(); frame || ended_) return frame;
    const av::Owned<AVFrame> gathered = gather();
    ended_ = !gathered;
    fold_->send(gathered.get());
  }
}

// Silence, under whatever sound has its time.
av::Owned<AVFrame> Mixer::gather() {
  if (std::ranges::all_of(feeds_, [](const Feed& feed) { return !feed.coming; })) return nullptr;
  av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_FLTP;
  frame->sample_rate = kRate;
  frame->ch_layout = layout_;
  frame->nb_samples = kSamples;
  frame->pts = std::exchange(end_, end_ + kSamples);
  av::check(av_frame_get_buffer(frame.get(), 0), "encode its sound");
  av_samples_set_silence(frame->extended_data, 0, kSamples, layout_.nb_channels,
                         AV_SAMPLE_FMT_FLTP);
  for (Feed& feed : feeds_) feed.copy_to(*frame);
  return frame;
}

void Mixer::Feed::copy_to(AVFrame& frame) {
  const std::int64_t end = frame.pts + frame.nb_samples;
  for (; coming && coming->pts < end; coming = converter.next()) {
    const std::int64_t from = std::max(frame.pts, coming->pts);
    const std::int64_t until = coming->pts + coming->nb_samples;
    if (until <= from) continue;
    for (const auto& [own, gathered] : planes) {
      av_samples_copy(&frame.extended_data[gathered], &coming->extended_data[own],
                      static_cast<int>(from - frame.pts), static_cast<int>(from - coming->pts),
                      static_cast<int>(std::min(until, end) - from), 1, AV_SAMPLE_FMT_FLTP);
    }
    if (until > end) break;
  }
}

}  // namespace kvod::ingest
