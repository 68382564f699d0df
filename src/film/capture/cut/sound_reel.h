#pragma once

#include "film/capture/feed/backlog.h"
#include "film/ingest/read/decoder.h"
#include "film/ingest/read/filter.h"

namespace kvod::capture {

// One audio track of a feed, in stereo at 48 kHz, to be looked up by the feed's clock.
class SoundReel {
 public:
  static constexpr int kRate = media::ts::SoundFormat().sample_rate;
  // How far sound and pictures of one moment may arrive apart, with a block's length.
  static constexpr std::chrono::seconds kMostApart{3};
  using Samples = std::array<std::vector<float>, 2>;

  void add(FeedPacket packet);
  // Drops the sound that came too long before pictures of this date to belong with them.
  void drop_before(Date arrival);
  // Has at hand the sound that came with pictures of up to this date.
  void wind_to(Date arrival);

  // Whether the sound at hand begins before that time, and ends after it.
  bool spans(Ticks time) const;
  bool has(Ticks time) const;
  // Whether more sound up to that time can be expected soon.
  bool lacks_until(Ticks time, Date now) const;
  // Overwrites [from, until) of `out`, whose sample 0 is at the feed's `time`, where it has sound.
  // If the clock has read that time twice, it takes the one after the jump at `clock_since`.
  void copy(double time, Date clock_since, std::ptrdiff_t from, std::ptrdiff_t until,
            Samples& out) const;

 private:
  struct Run {
    double time = 0;  // in ticks, of which a sample has no whole number
    Date arrival;
    av::Owned<AVFrame> frame;
    double error = 0;  // how much later its timestamp puts it
    Date clock_since;  // when the clock last went back before it

    double end() const;
  };

  void decode(const FeedPacket& packet);
  void join(Run run);
  void correct_drift();

  std::optional<Date> last_arrival_;
  Backlog waiting_;
  std::deque<Run> runs_;
  std::optional<ingest::Decoder> decoder_;
  AVCodecID codec_ = AV_CODEC_ID_NONE;
  Bytes extradata_;
  std::optional<ingest::Filter> filter_;
  std::string chain_;
  double jitter_ = 0;  // in ticks: the usual difference between the errors of two timestamps
};

}  // namespace kvod::capture
