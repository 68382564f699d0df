#pragma once

#include <set>
#include <string>
#include <vector>

#include "film/ingest/read/caption_reader.h"
#include "film/ingest/read/decoder.h"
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
  CueDecoder(const Input& input, int index);

  // False if the packet is damaged, or is not in UTF-8.
  bool decode(const AVPacket& packet, Cues& cues);

 private:
  AVRational unit_;
  Decoder decoder_;
  bool is_ass_;  // in the file, where anything in braces is hidden
  std::set<std::string> italic_styles_;
};

// What a television would show for one channel of CEA-608, whose pictures have these stamps.
Cues cues_of_captions(std::span<const CaptionReader::Keystroke> keystrokes, const Stamps& pictures);

// The cues that show between 0 and `length`. Words that are on the screen already are not shown
// again, though ASS may draw them several times, one layer over another.
std::string to_webvtt(Cues cues, Seconds length);

}  // namespace kvod::ingest
