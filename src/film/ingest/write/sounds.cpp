#include "film/ingest/write/sounds.h"

#include <utility>

#include "film/ingest/plan/fit.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/mixer.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {
namespace {

constexpr int kRate = media::ts::SoundFormat().sample_rate;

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

class EncodedSounds : public Sounds {
 public:
  EncodedSounds(const Recipe::Sound& recipe, SampleSource source)
      : source_(std::move(source)),
        encoder_(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_AAC))) {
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
  const AVFrame* next_frame() {
    sent_ = source_();
    if (sent_) sent_->pts = std::exchange(end_, end_ + sent_->nb_samples);
    return sent_.get();
  }

  SampleSource source_;
  av::Owned<AVCodecContext> encoder_;
  AdtsWrapper adts_;
  av::Owned<AVFrame> sent_;
  std::int64_t end_ = 0;  // in samples
};

}  // namespace

std::unique_ptr<Sounds> make_sounds(const SoundTrack& track, const Recipe::Sound& recipe) {
  if (recipe.copied) return std::make_unique<CopiedSounds>(*track.streams()[0]);
  return encode_sounds(
      recipe, [mixer = std::make_shared<Mixer>(track, recipe.channels)] { return mixer->next(); });
}

std::unique_ptr<Sounds> encode_sounds(const Recipe::Sound& recipe, SampleSource source) {
  return std::make_unique<EncodedSounds>(recipe, std::move(source));
}

}  // namespace kvod::ingest
