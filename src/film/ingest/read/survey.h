#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <set>

#include "base/core/title.h"
#include "film/ingest/read/caption_reader.h"
#include "film/ingest/read/channel_meter.h"
#include "film/ingest/read/comb_detector.h"
#include "film/ingest/read/cues.h"
#include "film/ingest/read/input.h"
#include "film/ingest/read/stamp.h"
#include "film/ingest/source.h"
#include "film/media/ts/light_levels.h"

namespace kvod::ingest {

// One stream of a file, as it proved to be when all of it was decoded.
struct Stream {
  struct Pictures {
    std::vector<std::pair<PictureFormat, Seconds>> formats;  // and for how long each is used
    std::vector<Scan> scans;                                 // of each frame
    std::vector<std::uint64_t> checksums;                    // of each frame
    std::vector<bool> keys;                                  // whether each packet is a key frame
    std::vector<std::uint32_t> sizes;                        // of each packet, in bytes
    AVCodecID codec = AV_CODEC_ID_NONE;
    int held_back = 0;  // the most pictures that a decoder holds, to put B-frames in order
    PictureTags tags;
    AVRational declared_rate{};
    Turn turn;
    ScanEvidence scan_evidence;
    CaptionReader captions;
    media::ts::LightLevels light_levels;  // that give the peak below
    double peak_nits = 0;                 // the most that HDR's metadata gives anywhere, if any
    Seconds lost_at_the_start = 0;  // from the first key frame to the first picture that decodes
    bool marks_fields = false;      // its codec marks some pictures as interlaced
    bool has_fields = false;        // some of `scans` are interlaced, once a plan has settled them
    bool retagged = false;          // the container says something that the pictures do not
    bool dolby_vision = false;
  };
  struct Sound {
    enum class Form : std::uint8_t {
      kCompressed,  // made for players, to which each stream is a mix
      kLossless,    // in a player's container, but perhaps copied there from a studio's
      kDiscrete,    // only labels say how its channels belong together
    };

    AudioCodec codec = AudioCodec::kAac;  // if it is `plain`
    std::map<int, Seconds> channels;      // for how long it has each number of them
    std::set<int> sample_rates;
    int frame_samples = 0;             // the most, as the first and last may be trimmed
    std::int64_t priming_packets = 0;  // before the first that is heard
    std::map<int, std::vector<ChannelMeter>> meters;  // for each number of channels
    std::vector<AVChannel> speakers;  // of each channel, if the container labels them all
    Form form = Form::kCompressed;
    Seconds dual_mono = 0;        // for how long its codec says that it is two programmes
    std::string second_language;  // if the container gives two

    // Writers call any lone channel "mono" and any two "stereo", so those labels say little.
    bool has_plain_labels() const {
      return speakers == std::vector{AV_CHAN_FRONT_CENTER} ||
             speakers == std::vector{AV_CHAN_FRONT_LEFT, AV_CHAN_FRONT_RIGHT};
    }
    int usual_channels() const {
      return std::ranges::max_element(channels, {}, [](const auto& each) { return each.second; })
          ->first;
    }
  };

  Part part;
  int index = 0;
  std::string name;  // for people
  AVMediaType type = AVMEDIA_TYPE_UNKNOWN;
  std::string language;
  int disposition = 0;
  std::set<int> programmes;
  std::int64_t packets = 0;
  std::int64_t bytes = 0;
  std::int64_t errors = 0;
  bool plain = false;  // in a codec and profile that an asset may hold
  Stamps stamps;       // of each frame, in the order that they are decoded
  Pictures pictures;
  Sound sound;
  Cues cues;
};

struct Survey {
  std::deque<Stream> streams;
  bool broadcast = false;  // see Input
  bool has_chapters = false;
  std::uint64_t skipped_bytes = 0;  // of damage between packets, if that is known
};

// Decodes the whole file. `progress` is told the share that is done. Throws Error if the file is
// encrypted, is cut short or mostly missing, or has pictures that only Dolby Vision can show.
Survey survey(const Source& source, const std::function<void(double)>& progress);

}  // namespace kvod::ingest
