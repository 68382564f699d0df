#pragma once

#include "film/ingest/read/filter.h"
#include "film/ingest/read/survey.h"

namespace kvod::ingest {

// Decodes one stream's packets, and notes what they hold.
class StreamSurveyor {
 public:
  // It is made at the stream's first packet, while the tables that announced it are in force.
  StreamSurveyor(const Input& input, const Part& part, int index);

  void add(const AVPacket& packet);
  Stream finish();

 private:
  void take_frames();
  void note_picture(const AVFrame& frame, Seconds duration);
  void note_first_picture(const AVFrame& frame);
  void note_sound(const AVFrame& frame, Seconds duration);
  void look_for_combing(const AVFrame& frame);
  void correct_scans();

  const AVStream& source_;
  Stream stream_;
  std::optional<Decoder> decoder_;
  std::int64_t position_ = 0;
  std::string comb_chain_;
  std::optional<Filter> comb_detector_;
  std::map<std::string, std::size_t> comb_verdicts_;
};

}  // namespace kvod::ingest
