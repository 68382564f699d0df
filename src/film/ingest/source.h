#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace kvod::ingest {

// FFmpeg's names for the containers that films come in. Playlists, which could name other files,
// and text and still images, which it would play as video, are not among them.
inline constexpr const char* kContainers =
    "asf,avi,dv,flv,h264,hevc,ivf,m4v,matroska,mov,mpeg,mpegts,mpegvideo,mxf,nut,ogg,rm,wtv,"
    "yuv4mpegpipe";

struct FrameRate {
  int num = 25;
  int den = 1;

  double fps() const { return static_cast<double>(num) / den; }
};

// What the start of a film file says about it.
struct Source {
  struct Audio {
    int stream = 0;
    int channels = 0;
    std::string language;
    bool fit = false;  // AAC that any player takes
  };

  std::filesystem::path path;  // absolute
  int video_stream = 0;
  FrameRate rate;
  Seconds first_picture = 0;  // from the start of the earliest stream
  std::int64_t pixels = 0;
  bool plain_h264 = false;  // 8-bit 4:2:0, progressive, upright, none reordered or hidden
  bool hdr = false;
  std::optional<Seconds> declared_length;  // if the container records one
  std::optional<Seconds> estimated_length;
  std::vector<Audio> audio;
};

// Throws Error, saying why, if the file is not a film.
Source probe(const std::filesystem::path& file);

}  // namespace kvod::ingest
