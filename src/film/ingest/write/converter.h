#pragma once

#include "film/ingest/plan/tracks.h"
#include "film/ingest/read/filter.h"

namespace kvod::ingest {

// Decodes a track again, and passes its frames through filters. Each stream reads the file for
// itself, so no way of interleaving it makes frames pile up in memory.
class Converter {
 public:
  // The filters for one frame, which is the `number`th of its stream. Its time is the film's, in
  // microseconds. Whenever the chain differs from the last, that one is drained and replaced.
  using Chain =
      std::function<std::string(AVFrame& frame, const Stream& stream, std::size_t number)>;

  Converter(const Track& track, Chain chain);

  // Null at the end. Throws Error if the file no longer decodes as it did for the survey.
  av::Owned<AVFrame> next();

 private:
  struct Reader {
    const Stream* stream = nullptr;
    std::size_t frames = 0;
    std::optional<Input> input;
    std::optional<Decoder> decoder;

    Seconds next_time() const;
    av::Owned<AVFrame> decode();
  };

  void read_frame();

  std::vector<Reader> readers_;
  Chain chain_for_;
  av::Owned<AVFrame> waiting_;
  std::string waiting_chain_;
  std::optional<Filter> filter_;
  std::string chain_;  // empty once the filter is draining
};

}  // namespace kvod::ingest
