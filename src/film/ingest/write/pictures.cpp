#include "film/ingest/write/pictures.h"

#include "film/ingest/plan/fit.h"
#include "film/ingest/write/converter.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/picture_filters.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {
namespace {

class CopiedPictures : public Pictures {
 public:
  CopiedPictures(const Stream& stream, const PictureFormat& format)
      : input_(stream.part, stream.index) {
    std::string chain = "h264_mp4toannexb";
    if (stream.pictures.retagged) {
      const AVRational aspect = format.pixel_aspect_fraction();
      chain += fmt::format(
          ",h264_metadata=sample_aspect_ratio={}/{}:video_full_range_flag={:d}:"
          "matrix_coefficients={}:colour_primaries={}:transfer_characteristics={}",
          aspect.num, aspect.den, format.full_range, int{format.matrix}, int{format.primaries},
          int{format.transfer});
    }
    first_ = input_.read();
    require(first_ != nullptr);
    AVBSFContext* filter = nullptr;
    av::check(av_bsf_list_parse_str(chain.c_str(), &filter), "copy its pictures");
    filter_.reset(filter);
    require(avcodec_parameters_copy(filter->par_in, input_.stream(stream.index).codecpar) >= 0 &&
            av_bsf_init(filter) >= 0);
  }

  std::optional<Bytes> next() override {
    const av::Owned<AVPacket> packet = first_ ? std::move(first_) : input_.read();
    if (!packet) return std::nullopt;
    require(av_bsf_send_packet(filter_.get(), packet.get()) >= 0 &&
            av_bsf_receive_packet(filter_.get(), packet.get()) >= 0);
    Bytes picture = av::to_bytes(*packet);
    // These are the film's first parameter sets. If it has changed them, the check will say so.
    if (const auto traits = media::ts::traits_of(picture); traits.idr && !traits.sps) {
      const AVCodecParameters& header = *filter_->par_out;
      picture.insert(picture.begin(), header.extradata, header.extradata + header.extradata_size);
    }
    return picture;
  }

 private:
  static void require(bool worked) {
    if (!worked) throw DoesNotFit("its pictures cannot be copied");
  }

  Input input_;
  av::Owned<AVPacket> first_;
  av::Owned<AVBSFContext> filter_;
};

class EncodedPictures : public Pictures {
 public:
  EncodedPictures(const Film& film, const Recipe& recipe)
      : frames_(recipe.frames),
        converter_(film.tracks.picture, std::bind_front(picture_filters, recipe.format)),
        encoder_(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264"))),
        coming_(converter_.next()) {
    const PictureFormat& format = recipe.format;
    encoder_->width = format.width;
    encoder_->height = format.height;
    encoder_->pix_fmt = format.pixels;
    encoder_->sample_aspect_ratio = format.pixel_aspect_fraction();
    encoder_->color_range = AVCOL_RANGE_MPEG;
    encoder_->colorspace = format.matrix;
    encoder_->color_primaries = format.primaries;
    encoder_->color_trc = format.transfer;
    encoder_->framerate = film.rate;
    encoder_->time_base = av_inv_q(film.rate);
    const auto [frames_per_block, kbps, buffer_kbit] = *recipe.encoding;
    av::Options options{
        {"preset", "faster"},
        {"crf", "20"},
        {"x264-params",
         fmt::format("keyint={}:scenecut=0:bframes=0:vbv-maxrate={:.0f}:vbv-bufsize={:.0f}",
                     frames_per_block, kbps, buffer_kbit)}};
    av::check(avcodec_open2(encoder_.get(), nullptr, options.get()), "open the H.264 encoder");
  }

  std::optional<Bytes> next() override {
    const av::Owned<AVPacket> packet = next_packet(*encoder_, [this] { return next_frame(); });
    return packet ? std::optional(av::to_bytes(*packet)) : std::nullopt;
  }

 private:
  // Of a frame's time. Over a half, so that jitter cannot drop one picture and repeat the next.
  static constexpr double kSlack = 0.6;

  const AVFrame* next_frame() {
    if (number_ == frames_) return nullptr;
    const auto is_due = [this](double slack) {
      return coming_ && seconds(coming_->pts, kMicroseconds) * av_q2d(encoder_->framerate) <
                            static_cast<double>(number_) + slack;
    };
    while (is_due(-kSlack)) shown_ = std::exchange(coming_, converter_.next());
    if (is_due(kSlack)) shown_ = std::exchange(coming_, converter_.next());
    if (!shown_ && !coming_) throw Error("none of its pictures could be converted");

    sent_.reset(av_frame_clone(shown_ ? shown_.get() : coming_.get()));
    sent_->pts = number_++;
    sent_->pict_type = AV_PICTURE_TYPE_NONE;
    // Captions are sent once, however often their picture is repeated.
    if (shown_) av_frame_remove_side_data(shown_.get(), AV_FRAME_DATA_A53_CC);
    return sent_.get();
  }

  FrameIndex frames_;
  Converter converter_;
  av::Owned<AVCodecContext> encoder_;
  FrameIndex number_ = 0;
  av::Owned<AVFrame> coming_;
  av::Owned<AVFrame> shown_;
  av::Owned<AVFrame> sent_;
};

}  // namespace

std::unique_ptr<Pictures> make_pictures(const Film& film, const Recipe& recipe) {
  if (recipe.encoding) return std::make_unique<EncodedPictures>(film, recipe);
  return std::make_unique<CopiedPictures>(*film.tracks.picture[0], recipe.format);
}

}  // namespace kvod::ingest
