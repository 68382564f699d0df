#include "film/media/ts/video_codec.h"

namespace kvod::media::ts {

AVCodecID codec_id_of(VideoCodec codec) {
  return codec == VideoCodec::kHevc ? AV_CODEC_ID_HEVC : AV_CODEC_ID_H264;
}

av::Owned<AVCodecContext> make_encoder(VideoCodec codec) {
  const char* name = codec == VideoCodec::kHevc ? "libx265" : "libx264";
  const AVCodec* encoder = avcodec_find_encoder_by_name(name);
  if (encoder == nullptr) throw Error("this machine's FFmpeg was built without {}", name);
  return av::Owned<AVCodecContext>(avcodec_alloc_context3(encoder));
}

void open_encoder(AVCodecContext& encoder, av::Options options, std::string_view parameters) {
  const bool hevc = encoder.codec_id == AV_CODEC_ID_HEVC;
  std::string all(parameters);
  // Left to itself, x265 writes to standard error, and its settings into every key frame.
  if (hevc) all += ":open-gop=0:log-level=none:info=0";
  if (hevc && encoder.thread_count > 0) all += fmt::format(":pools={}", encoder.thread_count);
  av_dict_set(options.get(), hevc ? "x265-params" : "x264-params", all.c_str(), 0);
  av::check(avcodec_open2(&encoder, nullptr, options.get()),
            hevc ? "open the HEVC encoder" : "open the H.264 encoder");
}

}  // namespace kvod::media::ts
