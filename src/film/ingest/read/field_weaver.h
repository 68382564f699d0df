#pragma once

#include <optional>

#include "film/ingest/read/libav_versions.h"
#include "film/media/ts/libav.h"

namespace kvod::ingest {

// Interlaced HEVC codes each field as a picture of half the height (H.265, field_seq_flag), and
// FFmpeg gives them out so. This makes a frame of each pair.
class FieldWeaver {
 public:
  using Frame = media::av::Owned<AVFrame>;

  // Null if `decode` has no more for now. `ended` says that it never will.
  Frame next(const std::function<Frame()>& decode, bool ended);

  bool has_woven() const { return has_woven_; }

 private:
  Frame waiting_;
  bool has_woven_ = false;
  std::optional<Scan> first_mark_;
};

}  // namespace kvod::ingest
