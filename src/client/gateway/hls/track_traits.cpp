#include "client/gateway/hls/track_traits.h"

#include <absl/strings/ascii.h>
#include <unicode/locid.h>

namespace kvod::gateway::hls {

const char* name_of(AudioCodec codec) {
  if (codec == AudioCodec::kAac) return "mp4a.40.2";
  return codec == AudioCodec::kAc3 ? "ac-3" : "ec-3";
}

// A player with a choice is told the measured peak. Any other is told at least one stream, since
// hls.js buffers a number of bytes at that rate, and the more film it holds, the less is known of
// its place.
double peak_kbps(const Title& title, double stream_kbps, Rendition rendition) {
  const Seconds segment = Segments(title.timeline).usual_length();
  const double borrowed = title.rate_kbps > 0 ? Title::kMostBorrowed / segment : 0;
  const Variant* variant = title.find_variant(title.id);
  const double kbps = variant != nullptr
                          ? variant->peak_kbps
                          : stream_kbps * std::max(1.0, to_streams(title.rate) * (1 + borrowed));
  // A key frame can be most of its block.
  return rendition == kKeyFrames ? kbps * title.timeline.block_length() / segment : kbps;
}

std::string short_language(std::string code) {
  // A film's own text must not break out of a playlist's quotes.
  std::erase_if(code, [](char letter) { return !absl::ascii_isalpha(letter); });
  return code == "und" ? "" : icu::Locale::createCanonical(code.c_str()).getLanguage();
}

}  // namespace kvod::gateway::hls
