#pragma once

extern "C" {
#include <libavutil/channel_layout.h>
}

#include <functional>
#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "film/ingest/read/turn.h"

// What a container says of a track, and FFmpeg 5.1 does not pass on. Whatever is malformed is left
// unsaid, since the demuxer is the judge of a container.
namespace kvod::ingest {

struct Rectangle {
  int left = 0;
  int top = 0;
  int width = 0;
  int height = 0;

  // Whether it lies inside a picture of that size, and leaves some of the picture out.
  bool crops(int whole_width, int whole_height) const {
    return left >= 0 && top >= 0 && width > 1 && height > 1 && left + width <= whole_width &&
           top + height <= whole_height && (width < whole_width || height < whole_height);
  }
};

struct TrackHeader {
  Rectangle shown;              // of the stored picture
  std::optional<double> shape;  // of `shown` on the screen
  Turn turn;
  std::vector<AVChannel> speakers;  // of each channel, in the order in which they are stored
};

// A file's bytes. Those past its end read as zeros.
struct Contents {
  std::uint64_t size = 0;
  std::function<Bytes(std::uint64_t offset, std::size_t bytes)> read;

  std::uint64_t number_at(std::uint64_t offset, std::size_t bytes) const;  // big-endian
};

TrackHeader read_mp4_track(const Contents& file, int track_id);
TrackHeader read_matroska_picture(const Contents& file, int pictures_before);
TrackHeader read_mxf_picture(const Contents& file);

}  // namespace kvod::ingest
