#include "film/ingest/read/decoder.h"

extern "C" {
#include <libavutil/pixdesc.h>
}

#include "film/ingest/read/blanks.h"
#include "film/ingest/read/libav_versions.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {
namespace {

constexpr int kMostErrorsInARow = 100;  // a decoder that fails so often is not moving on
constexpr int kDecoderThreads = 6;
// ATSC A/52, 7.6: a television brings all dialogue to this level, which only ever turns it down.
constexpr const char* kDialogueLevel = "-31";

// Zeros decode well as a raw picture, but in YCbCr they are a green that no film has.
bool is_blank_picture(const AVCodecContext& codec, const AVPacket& packet) {
  const AVPixFmtDescriptor* pixels = av_pix_fmt_desc_get(codec.pix_fmt);
  return pixels != nullptr && pixels->nb_components >= 3 &&
         (pixels->flags & AV_PIX_FMT_FLAG_RGB) == 0 &&
         packet.size >= std::int64_t{codec.width} * codec.height &&
         is_zeros({packet.data, packet.data + packet.size});
}

void crop(AVFrame& frame, const Rectangle& to) {
  frame.crop_left = to.left;
  frame.crop_top = to.top;
  frame.crop_right = frame.width - to.left - to.width;
  frame.crop_bottom = frame.height - to.top - to.height;
  av::check(av_frame_apply_cropping(&frame, AV_FRAME_CROP_UNALIGNED), "crop its pictures");
}

}  // namespace

Decoder::Decoder(const Input& input, int index) {
  const AVStream& stream = input.stream(index);
  const AVCodec* kind = avcodec_find_decoder(stream.codecpar->codec_id);
  if (kind == nullptr) return;
  codec_.reset(avcodec_alloc_context3(kind));
  av::check(avcodec_parameters_to_context(codec_.get(), stream.codecpar), "set up a decoder");
  codec_->pkt_timebase = stream.time_base;
  if (kind->type == AVMEDIA_TYPE_VIDEO) crop_ = input.tags_of(index).crop;
  open(*kind);
}

Decoder::Decoder(AVCodecID codec, ByteView extradata) {
  const AVCodec* kind = avcodec_find_decoder(codec);
  if (kind == nullptr) return;
  codec_.reset(avcodec_alloc_context3(kind));
  codec_->pkt_timebase = {1, media::ts::kTicksPerSecond};
  codec_->thread_type = FF_THREAD_SLICE;
  if (!extradata.empty()) {
    codec_->extradata =
        static_cast<std::uint8_t*>(av_mallocz(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    if (codec_->extradata == nullptr) throw Error("there is no memory for a decoder");
    codec_->extradata_size = static_cast<int>(extradata.size());
    std::ranges::copy(extradata, codec_->extradata);
  }
  open(*kind);
}

void Decoder::open(const AVCodec& kind) {
  pass_on_positions(*codec_);
  codec_->thread_count = kind.type == AVMEDIA_TYPE_VIDEO ? kDecoderThreads : 1;
  // A frame is to carry only what its own bitstream says.
  codec_->sample_aspect_ratio = {0, 1};
  codec_->color_range = AVCOL_RANGE_UNSPECIFIED;
  codec_->colorspace = AVCOL_SPC_UNSPECIFIED;
  codec_->color_primaries = AVCOL_PRI_UNSPECIFIED;
  codec_->color_trc = AVCOL_TRC_UNSPECIFIED;
  // Data in SMPTE 302 is passed on as in any other PCM, so that the survey can name it.
  av::Options options{{"target_level", kDialogueLevel}, {"non_pcm_mode", "copy"}};
  if (avcodec_open2(codec_.get(), &kind, options.get()) < 0) codec_.reset();
}

void Decoder::send(const AVPacket* packet) {
  ended_ = packet == nullptr;
  if (!works()) return;
  if ((!ended_ && is_blank_picture(*codec_, *packet)) ||
      avcodec_send_packet(codec_.get(), packet) < 0) {
    ++errors_;
  }
}

av::Owned<AVFrame> Decoder::receive() {
  av::Owned<AVFrame> frame = works() && codec_->codec_id == AV_CODEC_ID_HEVC
                                 ? weaver_.next([this] { return receive_as_coded(); }, ended_)
                                 : receive_as_coded();
  if (frame && crop_ && crop_->crops(frame->width, frame->height)) crop(*frame, *crop_);
  return frame;
}

av::Owned<AVFrame> Decoder::receive_as_coded() {
  av::Owned<AVFrame> frame(av_frame_alloc());
  for (int tries = 0; works() && tries < kMostErrorsInARow; ++tries) {
    const int result = avcodec_receive_frame(codec_.get(), frame.get());
    if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) break;
    if (result < 0 || frame->decode_error_flags != 0) ++errors_;
    if (result >= 0) return frame;
  }
  return nullptr;
}

bool Decoder::decode(const AVPacket& packet, AVSubtitle& subtitle) {
  const av::Owned<AVPacket> copy(av_packet_clone(&packet));
  int found = 0;
  return works() && avcodec_decode_subtitle2(codec_.get(), &subtitle, &found, copy.get()) >= 0;
}

}  // namespace kvod::ingest
