#pragma once

#include "film/ingest/read/comb_detector.h"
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
  void note_picture_packet(const AVPacket& packet);
  void note_picture(const AVFrame& frame, Seconds duration);
  void note_first_picture(const AVFrame& frame);
  void note_sound(const AVFrame& frame);
  void note_first_sound(const AVFrame& frame);

  const AVStream& source_;
  // AVI times only decoding, so a picture that waits for B-frames gets a later picture's time.
  bool stamps_are_late_;
  bool is_from_a_studio_;
  Stream stream_;
  std::optional<Decoder> decoder_;
  std::optional<CueDecoder> cue_decoder_;
  std::int64_t position_ = 0;
  CombDetector comb_detector_;
  std::optional<Seconds> first_key_;  // the time of that picture's packet
  std::optional<Seconds> last_sent_;  // the decoding time of the last picture's packet
  std::vector<std::int64_t> losses_;  // where the clock leaps ahead amid a group of pictures
  std::vector<AVChannel> labels_;     // that the container gives the channels
  bool packet_is_dual_mono_ = false;
};

}  // namespace kvod::ingest
