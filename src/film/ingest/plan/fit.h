#pragma once

#include <deque>

#include "base/core/error.h"
#include "base/core/title.h"
#include "film/ingest/read/choices.h"

// What a film must be like to travel as one stream.
namespace kvod::ingest {

inline constexpr double kLeastFps = 2;  // so that half a second has a frame
inline constexpr double kMostFps = 60;
inline constexpr int kMostWidth = 1920;
inline constexpr int kMostHeight = 1080;
inline constexpr int kMostCodedHeight = 1088;  // whole macroblocks, which some encoders do not crop
inline constexpr Seconds kLongestFilm = 24 * 3600;  // the clock of MPEG-TS wraps after 26 hours

inline constexpr Seconds kShortestBlock = 0.25;
inline constexpr Seconds kUsualBlock = 0.5;       // a scan at 2x then shows four pictures a second
inline constexpr Seconds kLongestUsualBlock = 1;  // a jump waits for a whole block
inline constexpr Seconds kLongestBlock = 2;       // a box's lead

// Sizes, in seconds of one stream.
inline constexpr Seconds kLargestScanPicture = 1 / 4.2;
// A box's line carries 0.8 in 100 ms. A block that is longer than this may have its own length.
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
};

// The film cannot be used as it is. Encoding it, or encoding it more tightly, may help.
class DoesNotFit : public Error {
 public:
  using Error::Error;
};

// Sees each block's plaintext sizes in turn, and throws DoesNotFit at the first that is too large.
class RateCheck {
 public:
  RateCheck(const Cadence& cadence, double stream_kbps);

  void add(std::size_t play_bytes, std::size_t scan_bytes);
  double most_scan_bytes() const { return kLargestScanPicture * bytes_per_s_; }

 private:
  Cadence cadence_;
  double bytes_per_s_;
  std::deque<std::size_t> window_;
};

}  // namespace kvod::ingest
