#pragma once

#include "film/ingest/read/survey.h"

// What a stream of sound says of itself, whether it is in a file or in a live feed.
namespace kvod::ingest {

// Those of its container.
struct SoundMarks {
  std::string language;
  std::string second_language;  // if it gives two
  int disposition = 0;

  bool operator==(const SoundMarks&) const = default;
};
SoundMarks marks_of(const AVStream& stream);

// AC-3 has the kind of its service in each frame (bsmod), and MXF in its labels.
int disposition_of(AVAudioServiceType service);
AudioRole role_of_disposition(int disposition);

// Measures one decoded frame. `is_dual` is what `is_dual_mono` says of its packet.
void note_channels(const AVFrame& frame, const AVCodecContext& codec, bool is_dual,
                   Stream::Sound& sound);
// Whether its two channels are to be a track each.
bool has_two_programmes(const Stream::Sound& sound, const ChannelMeter& left,
                        const ChannelMeter& right);

}  // namespace kvod::ingest
