#pragma once

#include <map>
#include <string>

#include "client/box/observer.h"
#include "film/media/ts/frame.h"

namespace kvod::gateway::web {

// Turns presented frames into messages for the page's decoders: a line of JSON, then the picture
// that is decoded next and each track's sound as AAC. Play that starts inside a block is led by the
// hidden pictures that it needs.
class Feed {
 public:
  explicit Feed(const Title& title);

  // Throws Error if the frames are not real video.
  std::vector<std::string> present(const box::FrameRun& run);
  void start_afresh() { follows_.reset(); }

 private:
  std::string message(FrameIndex index, std::string_view role) const;

  Cadence cadence_;
  std::map<std::size_t, std::size_t> tracks_;  // of each AAC stream
  std::shared_ptr<const Bytes> block_;
  std::vector<media::ts::Frame> frames_;  // of that block
  std::optional<FrameIndex> follows_;     // the frame that the page's decoder can take next
};

}  // namespace kvod::gateway::web
