#include "film/ingest/write/pictures.h"

#include <algorithm>

#include "film/ingest/read/strict_decoder.h"
#include "film/ingest/write/captions.h"
#include "film/ingest/write/converter.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/picture_filters.h"
#include "film/media/ts/nal.h"
#include "film/media/ts/slate.h"
#include "film/media/ts/video_codec.h"

namespace kvod::ingest {
namespace {

namespace ts = media::ts;

av::Owned<AVCodecContext> open_for(const Recipe& recipe, const char* preset,
                                   const std::string& parameters) {
  av::Owned<AVCodecContext> encoder = ts::make_encoder(recipe.codec);
  const PictureFormat& format = recipe.format;
  encoder->width = format.width;
  encoder->height = format.height;
  encoder->pix_fmt = format.pixels;
  encoder->sample_aspect_ratio = format.pixel_aspect_fraction();
  encoder->color_range = format.full_range ? AVCOL_RANGE_JPEG : AVCOL_RANGE_MPEG;
  encoder->colorspace = format.matrix;
  encoder->color_primaries = format.primaries;
  encoder->color_trc = format.transfer;
  encoder->framerate = {recipe.timeline.rate_num, recipe.timeline.rate_den};
  encoder->time_base = av_inv_q(encoder->framerate);
  ts::open_encoder(*encoder, {{"preset", preset}, {"crf", "20"}}, parameters);
  return encoder;
}

// x265 begins even a group that needs no other with a clean random access picture. Marked as a
// broken link, that decodes the same, whichever group came before it.
void break_link(Bytes& hevc_picture) {
  for (ByteView nal = ts::next_nal(hevc_picture); !nal.empty(); nal = ts::next_nal(nal)) {
    if (ts::hevc_type_of(nal) != ts::HevcNal::kCleanAccess) continue;
    hevc_picture[hevc_picture.size() - nal.size()] =
        raw(ts::HevcNal::kBrokenLink) << 1 | (nal[0] & 1);
  }
}

class CopiedPictures : public Pictures {
 public:
  CopiedPictures(const Stream& stream, const Recipe& recipe)
      : recipe_(recipe), input_(stream.part, stream.index) {
    const PictureFormat& format = recipe.format;
    std::string chain = fmt::format("{}_mp4toannexb", codec_name(recipe.codec));
    // The muxer puts a delimiter where it belongs. The other two types are Dolby Vision's.
    if (recipe.codec == VideoCodec::kHevc) chain += ",filter_units=remove_types=35|62|63";
    if (stream.pictures.retagged) {
      const AVRational aspect = format.pixel_aspect_fraction();
      chain += fmt::format(
          ",{}_metadata=sample_aspect_ratio={}/{}:video_full_range_flag={:d}:"
          "matrix_coefficients={}:colour_primaries={}:transfer_characteristics={}",
          codec_name(recipe.codec), aspect.num, aspect.den, format.full_range, int{format.matrix},
          int{format.primaries}, int{format.transfer});
    }
    first_ = input_.read();
    require(first_ != nullptr);
    AVBSFContext* filter = nullptr;
    av::check(av_bsf_list_parse_str(chain.c_str(), &filter), "copy its pictures");
    filter_.reset(filter);
    require(avcodec_parameters_copy(filter->par_in, input_.stream(stream.index).codecpar) >= 0 &&
            av_bsf_init(filter) >= 0);
  }

  std::optional<ts::Frame> next() override {
    if (taken_ == block_.size()) read_block();
    return block_.empty() ? std::nullopt : std::optional(std::move(block_[taken_++]));
  }

 private:
  // A container with no timestamps hides the order of B-frames, and the check will then say so.
  void read_block() {
    block_.clear();
    taken_ = 0;
    std::vector<std::pair<std::int64_t, std::size_t>> order;
    while (std::ssize(block_) < recipe_.timeline.frames_per_block) {
      const av::Owned<AVPacket> packet = first_ ? std::move(first_) : input_.read();
      if (!packet) break;
      order.emplace_back(packet->pts, block_.size());
      block_.push_back(
          {.picture = to_annex_b(*packet), .decoded_early = ts::to_ticks(recipe_.decoded_early)});
    }
    if (recipe_.decoded_early > 0) std::ranges::sort(order);
    for (std::size_t place = 0; place < order.size(); ++place) {
      block_[order[place].second].shown_as = place;
    }
  }

  Bytes to_annex_b(AVPacket& packet) {
    require(av_bsf_send_packet(filter_.get(), &packet) >= 0 &&
            av_bsf_receive_packet(filter_.get(), &packet) >= 0);
    Bytes picture = av::to_bytes(packet);
    if (recipe_.codec == VideoCodec::kHevc && block_.empty()) break_link(picture);
    // These are the film's first parameter sets. If it has changed them, the check will say so.
    if (const auto traits = ts::traits_of(picture, recipe_.codec); traits.idr && !traits.sps) {
      const AVCodecParameters& header = *filter_->par_out;
      picture.insert(picture.begin(), header.extradata, header.extradata + header.extradata_size);
    }
    return picture;
  }

  static void require(bool worked) {
    if (!worked) throw DoesNotFit("its pictures cannot be copied");
  }

  const Recipe& recipe_;
  Input input_;
  av::Owned<AVPacket> first_;
  av::Owned<AVBSFContext> filter_;
  std::vector<ts::Frame> block_;
  std::size_t taken_ = 0;
};

class EncodedPictures : public Pictures {
 public:
  EncodedPictures(const Film& film, const Recipe& recipe)
      : timeline_(recipe.timeline),
        decoded_early_(ts::to_ticks(recipe.decoded_early)),
        gaps_(film.gaps),
        slate_(gaps_.empty() ? nullptr : ts::draw_slate(recipe.format.width, recipe.format.height)),
        converter_(
            film.tracks.picture,
            [this, &film, &recipe](AVFrame& frame, const Stream& stream, std::size_t number) {
              captions_.take_from(frame);
              return picture_filters(recipe.format, film.peak_nits, frame, stream, number);
            }),
        encoder_(open_encoder(recipe, "faster")),
        coming_(converter_.next()) {}

  std::optional<ts::Frame> next() override {
    const av::Owned<AVPacket> packet = next_packet(*encoder_, [this] { return next_frame(); });
    if (!packet) return std::nullopt;
    return ts::Frame{.picture = av::to_bytes(*packet),
                     .shown_as = static_cast<std::size_t>(packet->pts % timeline_.frames_per_block),
                     .decoded_early = decoded_early_};
  }

 private:
  // Of a frame's time. Over a half, so that jitter cannot drop one picture and repeat the next.
  static constexpr double kSlack = 0.6;

  const AVFrame* next_frame() {
    if (number_ == timeline_.extent.end) return nullptr;
    const auto is_due = [this](double slack) {
      return coming_ && seconds(coming_->pts, kMicroseconds) * av_q2d(encoder_->framerate) <
                            static_cast<double>(number_) + slack;
    };
    while (is_due(-kSlack)) shown_ = std::exchange(coming_, converter_.next());
    if (is_due(kSlack)) shown_ = std::exchange(coming_, converter_.next());
    if (!shown_ && !coming_) throw Error("none of its pictures could be converted");

    const Seconds middle = (static_cast<double>(number_) + 0.5) / av_q2d(encoder_->framerate);
    while (!gaps_.empty() && gaps_[0].end < middle) gaps_ = gaps_.subspan(1);
    const bool missing = !gaps_.empty() && gaps_[0].start < middle;
    sent_.reset(av_frame_clone((missing ? slate_ : shown_ ? shown_ : coming_).get()));
    sent_->pts = number_++;
    sent_->pict_type = AV_PICTURE_TYPE_NONE;
    captions_.put_on(*sent_,
                     (static_cast<double>(sent_->pts) + kSlack) / av_q2d(encoder_->framerate));
    return sent_.get();
  }

  const Timeline& timeline_;
  ts::Ticks decoded_early_;
  std::span<const Gap> gaps_;  // that are not yet past
  av::Owned<AVFrame> slate_;
  Captions captions_;
  Converter converter_;
  av::Owned<AVCodecContext> encoder_;
  FrameIndex number_ = 0;
  av::Owned<AVFrame> coming_;
  av::Owned<AVFrame> shown_;
  av::Owned<AVFrame> sent_;
};

// Gives each key frame of HEVC the light levels that the film last stated.
class LitPictures : public Pictures {
 public:
  LitPictures(std::unique_ptr<Pictures> source, ts::LightLevels first)
      : source_(std::move(source)), levels_(std::move(first)) {}

  std::optional<ts::Frame> next() override {
    std::optional<ts::Frame> frame = source_->next();
    if (frame && ts::traits_of(frame->picture, VideoCodec::kHevc).idr) {
      levels_ = ts::LightLevels::of(frame->picture).or_else(levels_);
      levels_.put_on(frame->picture);
    }
    return frame;
  }

 private:
  std::unique_ptr<Pictures> source_;
  ts::LightLevels levels_;
};

}  // namespace

av::Owned<AVCodecContext> open_encoder(const Recipe& recipe, const char* preset,
                                       std::string_view parameters) {
  return open_for(
      recipe, preset,
      fmt::format("{}keyint={}:scenecut=0:bframes=0:vbv-maxrate={:.0f}:vbv-bufsize={:.0f}",
                  parameters, recipe.timeline.frames_per_block, recipe.encoding->kbps,
                  recipe.encoding->buffer_kbit));
}

// No frame can be larger than the encoder's buffer, which must hold one frame's time of its rate.
Bytes shrink_key_frame(ByteView picture, const Recipe& recipe, double bytes) {
  StrictDecoder decoder(ts::codec_id_of(recipe.codec));
  std::vector<av::Owned<AVFrame>> frames = decoder.decode(picture, 0);
  std::ranges::move(decoder.drain(), std::back_inserter(frames));
  if (frames.size() != 1) throw DoesNotFit("one of its key frames does not decode");
  const double kbit = std::max(1.0, bytes / bytes_per_s(1));
  const bool hevc = recipe.codec == VideoCodec::kHevc;
  const av::Owned<AVCodecContext> encoder = open_for(
      recipe, hevc ? "ultrafast" : "veryfast",
      fmt::format("{}:rc-lookahead=0:vbv-maxrate={:.0f}:vbv-bufsize={:.0f}",
                  hevc ? "pools=2:frame-threads=1:bframes=0" : "threads=1:keyint=1", kbit, kbit));
  Bytes smaller = av::to_bytes(*encode_alone(*encoder, *frames[0]));
  if (hevc) ts::LightLevels::of(picture).put_on(smaller);
  return smaller;
}

std::unique_ptr<Pictures> make_pictures(const Film& film, const Recipe& recipe) {
  const Stream& stream = *film.tracks.picture[0];
  std::unique_ptr<Pictures> pictures;
  if (recipe.encoding) {
    pictures = std::make_unique<EncodedPictures>(film, recipe);
  } else {
    pictures = std::make_unique<CopiedPictures>(stream, recipe);
  }
  if (recipe.codec != VideoCodec::kHevc) return pictures;
  return std::make_unique<LitPictures>(std::move(pictures), stream.pictures.light_levels);
}

}  // namespace kvod::ingest
