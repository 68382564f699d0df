#pragma once

#include <set>
#include <string>
#include <vector>

#include "film/ingest/read/input.h"
#include "film/ingest/read/stamp.h"

namespace kvod::ingest {

struct Cue {
  Stamp stamp;
  std::string text;  // as WebVTT writes it
};
using Cues = std::vector<Cue>;

// Reads text subtitles of any format. Of their styles it keeps only italics.
class CueDecoder {
 public:
  static bool reads(const AVStream& stream);
  explicit CueDecoder(const AVStream& stream);

  // False if the packet is damaged, or is not in UTF-8.
  bool decode(const AVPacket& packet, Cues& cues);

 private:
  AVRational unit_;
  Decoder decoder_;
  bool is_ass_;  // in the file, where anything in braces is hidden
  std::set<std::string> italic_styles_;
};

// The cues that show between 0 and `length`.
std::string to_webvtt(Cues cues, Seconds length);

}  // namespace kvod::ingest
