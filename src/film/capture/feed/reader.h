#pragma once

#include "film/capture/feed/clock.h"
#include "film/capture/feed/codec_watch.h"
#include "film/media/ts/libav.h"

namespace kvod::capture {

namespace av = media::av;

// One coded picture, or one frame of sound, of a feed's first programme.
struct FeedPacket {
  std::optional<std::size_t> sound_track;  // empty for a picture
  AVCodecID codec = AV_CODEC_ID_NONE;
  std::string language;
  Date arrival;
  std::shared_ptr<const AVPacket> coded;  // its time is wrapped. Null: the feed has fallen silent
};

// Takes MPEG-TS apart as it comes, with no probing, so that it holds nothing back for long.
class FeedReader {
 public:
  // `source` gives 0 once the feed has been silent for a while, and is asked again after that.
  FeedReader(av::Source source, std::function<Date()> date);
  FeedReader(const FeedReader&) = delete;

  // Blocks. At a silence it gives all that it has, and then a packet with no contents.
  FeedPacket next();

 private:
  bool open();
  std::optional<FeedPacket> next_of_stretch();
  bool records(int pid) const;
  bool label(const AVStream& stream, FeedPacket& packet) const;

  CodecWatch stretches_;
  av::Source source_;
  Date heard_at_;
  bool is_silent_ = false;
  av::Owned<AVIOContext> io_;
  av::Owned<AVFormatContext> format_;
};

}  // namespace kvod::capture
