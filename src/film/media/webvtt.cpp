#include "film/media/webvtt.h"

#include <fmt/core.h>

#include <cmath>

namespace kvod::media {
namespace {

constexpr std::string_view kArrow = " --> ";

// No film lasts 100 hours, so these all have one length, and sort as their times do.
std::string webvtt_time(Seconds time) {
  const std::int64_t ms = std::llround(time * 1000);
  return fmt::format("{:02}:{:02}:{:02}.{:03}", ms / 3'600'000, ms / 60'000 % 60, ms / 1000 % 60,
                     ms % 1000);
}

}  // namespace

std::string webvtt_cue(Seconds start, Seconds end, std::string_view text) {
  return fmt::format("\n{}{}{}\n{}\n", webvtt_time(start), kArrow, webvtt_time(end), text);
}

std::string cues_between(std::string_view webvtt, Seconds start, Seconds end) {
  const std::string from = webvtt_time(start);
  const std::string until = webvtt_time(end);
  const std::size_t width = from.size();
  std::string cues;
  for (std::size_t at = webvtt.find("\n\n"); at != webvtt.npos;) {
    webvtt.remove_prefix(at + 2);
    at = webvtt.find("\n\n");
    const std::string_view cue = at == webvtt.npos ? webvtt : webvtt.substr(0, at + 1);
    if (cue.size() < width + kArrow.size() || cue.substr(0, width) >= until) break;
    if (cue.substr(width + kArrow.size(), width) > from) cues.append("\n").append(cue);
  }
  return cues;
}

}  // namespace kvod::media
