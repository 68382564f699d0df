#pragma once

#include <filesystem>
#include <map>

#include "base/core/time.h"
#include "film/ingest/read/picture_format.h"

namespace kvod::ingest {

inline constexpr AVRational kMicroseconds{1, AV_TIME_BASE};

inline constexpr std::string_view kMp4 = "mov,mp4,m4a,3gp,3g2,mj2";
inline constexpr std::string_view kMatroska = "matroska,webm";

inline Seconds seconds(std::int64_t count, AVRational unit) {
  return static_cast<Seconds>(count) * av_q2d(unit);
}

// A whole file, or a run of the bytes of MPEG-TS that FFmpeg is to read as if it were one.
struct Part {
  std::filesystem::path path;  // absolute
  std::int64_t begin = 0;
  std::int64_t end = 0;  // 0 is the end of the file

  bool operator==(const Part&) const = default;
};

// The packets of a film file. Two inputs of one part number its streams alike.
class Input {
 public:
  // Throws Error if the file is not in one of the containers that films come in.
  explicit Input(const Part& part);
  // Reads one stream alone, which may appear only later in the file.
  Input(const Part& part, int stream);

  av::Owned<AVPacket> read();  // null at the end

  const AVFormatContext& format() const { return *format_; }
  AVStream& stream(int index) const { return *format_->streams[index]; }
  TrackHeader header_of(int stream) const;
  PictureTags tags_of(int stream) const;
  AVRational declared_rate(int stream) const;
  bool is(std::string_view container) const { return container == format_->iformat->name; }
  // MPEG's streams, in which the clock may jump and tracks may come and go.
  bool is_broadcast() const { return (format_->iformat->flags & AVFMT_TS_DISCONT) != 0; }
  // Whether FFmpeg has found fault with the container.
  bool complained() const { return complained_; }

 private:
  std::filesystem::path path_;
  av::Owned<AVFormatContext> format_;
  std::map<int, PictureTags> tags_;
  std::optional<int> only_;
  bool complained_ = false;
};

}  // namespace kvod::ingest
