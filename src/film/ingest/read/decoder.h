#pragma once

#include "film/ingest/read/field_weaver.h"
#include "film/ingest/read/input.h"

namespace kvod::ingest {

// Decodes one stream, and carries on past damage. Pictures come as whole frames, cropped as the
// container says. Dolby sound comes at the level that its dialnorm asks for.
class Decoder {
 public:
  Decoder(const Input& input, int index);
  // For a live stream of MPEG-TS. Its threads hold no picture back.
  explicit Decoder(AVCodecID codec, ByteView extradata = {});

  bool works() const { return codec_ != nullptr; }
  const AVCodecContext& codec() const { return *codec_; }

  // Null ends the stream. Take every frame before sending again.
  void send(const AVPacket* packet);
  av::Owned<AVFrame> receive();  // null if there is none for now
  // For subtitles, instead of those two. The caller frees the result.
  bool decode(const AVPacket& packet, AVSubtitle& subtitle);

  std::int64_t errors() const { return errors_; }
  bool has_woven() const { return weaver_.has_woven(); }

 private:
  void open(const AVCodec& kind);
  av::Owned<AVFrame> receive_as_coded();

  std::optional<Rectangle> crop_;
  FieldWeaver weaver_;
  bool ended_ = false;
  av::Owned<AVCodecContext> codec_;
  std::int64_t errors_ = 0;
};

}  // namespace kvod::ingest
