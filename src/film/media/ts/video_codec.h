#pragma once

#include "base/core/tracks.h"
#include "film/media/ts/libav.h"

namespace kvod::media::ts {

AVCodecID codec_id_of(VideoCodec codec);

// x264 or x265. The caller describes its pictures to it, and then opens it.
av::Owned<AVCodecContext> make_encoder(VideoCodec codec);
// `parameters` are those that both take, as in "keyint=12:bframes=0". Every group is closed.
void open_encoder(AVCodecContext& encoder, av::Options options, std::string_view parameters);

}  // namespace kvod::media::ts
