#pragma once

#include <span>
#include <vector>

#include "film/media/ts/libav.h"

namespace kvod::ingest {

// Listens to one channel of a master from end to end, and says what kind of signal it holds.
class ChannelMeter {
 public:
  void add(std::span<const float> samples, int sample_rate);
  // A burst of data begins at this offset in the samples that are added next.
  void note_burst(std::size_t offset);

  bool is_silent() const;
  bool is_only_bass() const;  // as a channel of low-frequency effects is
  bool is_data() const;       // Dolby E, AC-3 or DTS, which would play as noise
  // Whether the two have much of their sound in common nearly all the time. The sides of a stereo
  // mix do, and two languages do not while anybody speaks.
  bool sounds_like(const ChannelMeter& other) const;
  double correlation_with(const ChannelMeter& other) const;  // 0 if either is silent
  // Whether the other's sound is mixed into this one's, as a centre's is into each side of stereo.
  bool carries(const ChannelMeter& other) const;

 private:
  std::int64_t samples_ = 0;
  float last_ = 0;
  int zeros_ = 2;  // in a row, up to the last sample
  float peak_ = 0;
  double energy_ = 0;
  double energy_of_slope_ = 0;  // per second
  std::int64_t last_burst_ = 0;
  int bursts_in_a_row_ = 0;
  std::vector<float> trace_;  // one sample in several hundred
};

// Makes a meter for each channel of the frame if there are none yet.
void measure(const AVFrame& frame, std::vector<ChannelMeter>& meters);

// Whether a packet of two channels says that they are two programmes, and not left and right.
bool is_dual_mono(AVCodecID codec, ByteView packet);

}  // namespace kvod::ingest
