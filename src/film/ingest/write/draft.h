#pragma once

#include "film/ingest/scratch_file.h"
#include "film/ingest/write/packer.h"
#include "film/media/file.h"

namespace kvod::ingest {

// Holds a film's blocks on disk until all are there. Only then is its rate known, and with it the
// size that a scan's pictures may have, since a scan is leased no more than play.
class Draft {
 public:
  // It keeps the reference.
  explicit Draft(const Recipe& recipe);

  void add(ByteView play, ByteView scan);
  // Passes on every block, and returns the rate in kbit/s that carries both tracks.
  std::uint32_t finish(const Packer::Sink& sink, const std::function<void(double)>& progress) const;
  std::uint32_t peak_kbps() const { return ingest::peak_kbps(recipe_.timeline, play_bytes_); }

 private:
  const Recipe& recipe_;
  ScratchFile scratch_;
  media::File file_;
  std::uint64_t bytes_ = 0;
  std::vector<std::size_t> play_bytes_;  // of each block, like the next
  std::vector<std::size_t> scan_bytes_;
};

}  // namespace kvod::ingest
