#pragma once

#include <span>

#include "base/core/error.h"
#include "base/core/title.h"
#include "film/ingest/read/choices.h"

// What a film must be like to travel at its rate.
namespace kvod::ingest {

inline constexpr double kLeastFps = 2;  // so that half a second has a frame
inline constexpr double kMostFps = 60;
inline constexpr int kMostWidth = 1920;
inline constexpr int kMostHeight = 1080;
inline constexpr int kMostCodedHeight = 1088;  // whole macroblocks, which some encoders do not crop
inline constexpr int kMostUhdWidth = 4096;
inline constexpr int kMostUhdHeight = 2176;
inline constexpr Seconds kLongestFilm = 24 * 3600;  // the clock of MPEG-TS wraps after 26 hours

inline constexpr Seconds kShortestBlock = 0.25;
inline constexpr Seconds kUsualBlock = 0.5;       // a scan at 2x then shows four pictures a second
inline constexpr Seconds kLongestUsualBlock = 1;  // a jump waits for a whole block
inline constexpr Seconds kLongestBlock = 2;       // a box's lead

// Sizes, in seconds of the film's rate.
inline constexpr Seconds kLargestScanPicture = 1 / 4.2;
// A box's line carries 0.8 in 100 ms. A block that is longer than usual may have that much more.
inline constexpr Seconds kLargestBlock = 0.7;
// It is sent from 2 s before it is due, and the rest of that time is for repairs.
inline constexpr Seconds kLargestLongBlock = 1.5;

struct Limits {
  // Of the title that is replaced, whose viewers' positions are counted in its frames.
  struct Forerunner {
    Cadence cadence;
    bool same_master = false;
  };

  double stream_kbps = 0;
  Seconds longest_block = kLongestUsualBlock;
  std::optional<Forerunner> forerunner;
  Choices choices;
  std::optional<Seconds> run_time;  // that the film's package gives
  std::optional<double> max_kbps;   // that a title may take, if that is not one stream

  double most_kbps() const { return max_kbps.value_or(stream_kbps); }
  double kbps_for_every_box() const { return std::min(stream_kbps, most_kbps()); }
};

// The film cannot be used as it is. Encoding it, or encoding it more tightly, may help.
class DoesNotFit : public Error {
 public:
  using Error::Error;
};

// Sees each play block's plaintext size in turn, and says whether a rate carries them: a leaky
// bucket, in which busy scenes borrow from the quiet ones that follow.
class RateCheck {
 public:
  RateCheck(const Cadence& cadence, double kbps);

  bool add(std::size_t play_bytes);
  // The same, with the block's scan picture, but it throws DoesNotFit.
  void require(std::size_t play_bytes, std::size_t scan_bytes);
  double most_scan_bytes() const { return kLargestScanPicture * bytes_per_s(kbps_); }

 private:
  double most_play_bytes() const;

  Seconds block_length_;
  double kbps_;
  Seconds unsent_ = 0;  // when the last block has just been added
};

// The least whole rate that passes that check, and is no less than the film's mean.
std::uint32_t least_kbps(const Cadence& cadence, std::span<const std::size_t> play_bytes);

// The rate of the busiest segment.
std::uint32_t peak_kbps(const Timeline& timeline, std::span<const std::size_t> play_bytes);

}  // namespace kvod::ingest
