#include "film/ingest/plan/gaps.h"

#include <algorithm>

namespace kvod::ingest {
namespace {

constexpr Seconds kLongestBlink = 0.5;  // what one lost packet costs, up to the next key frame
constexpr double kMostBlinkingShare = 0.01;
constexpr double kLongestEvenStep = 1.6;  // pulldown shows a frame for two fields or three
constexpr std::size_t kNeighbours = 12;   // the pictures by which a rate is known

struct Picture {
  Seconds time = 0;
  std::uint64_t checksum = 0;
};

// A time with no picture, in which those around it would have had some.
struct Pause {
  Gap gap;
  bool breaks_motion = false;  // moving pictures stop for a stretch, and go on with another
};

bool is_a_stretch(const Gap& gap) { return gap.length() > kLongestBlink; }

std::vector<Picture> in_order(const Track& track) {
  std::vector<Picture> pictures;
  for (const Stream* stream : track) {
    for (std::size_t at = 0; at < stream->stamps.size(); ++at) {
      pictures.push_back({stream->stamps[at].time, stream->pictures.checksums[at]});
    }
  }
  std::ranges::sort(pictures, {}, &Picture::time);
  return pictures;
}

Seconds median_step(std::span<const Picture> pictures) {
  std::vector<Seconds> steps;
  for (std::size_t at = 1; at < pictures.size(); ++at) {
    steps.push_back(pictures[at].time - pictures[at - 1].time);
  }
  std::ranges::sort(steps);
  return steps.empty() ? 0 : steps[(steps.size() - 1) / 2];
}

// The rate may change within a film, so a step is held against the slower of its two sides. Just
// where it changes, it is unknown for as many pictures as it takes to know a rate.
std::vector<Pause> pauses_in(std::span<const Picture> pictures) {
  std::vector<Pause> pauses;
  for (std::size_t at = 1; at < pictures.size(); ++at) {
    const auto [brief, usual] = std::minmax(
        {median_step(pictures.first(at).last(std::min(at, kNeighbours))),
         median_step(pictures.subspan(at, std::min(pictures.size() - at, kNeighbours)))});
    const Picture& before = pictures[at - 1];
    const Picture& after = pictures[at];
    if (usual <= 0 || after.time - before.time <= kLongestEvenStep * usual) continue;
    const Gap gap{before.time + usual, after.time};
    const Seconds unknown = usual > kLongestEvenStep * brief ? kNeighbours * usual : 0;
    const bool moves = usual <= kLongestBlink && before.checksum != after.checksum;
    pauses.push_back({gap, moves && is_a_stretch(gap) && gap.length() > unknown});
  }
  return pauses;
}

// Where the film's first track has no sound, between its start and its end.
std::vector<Gap> breaks_in_sound(const Tracks& tracks) {
  std::vector<Gap> breaks;
  if (tracks.sound.empty()) return breaks;
  Stamps stamps;
  for (const Stream* stream : tracks.sound[0].feeds[0].streams) {
    stamps.insert(stamps.end(), stream->stamps.begin(), stream->stamps.end());
  }
  std::ranges::sort(stamps, {}, &Stamp::time);
  for (std::size_t at = 1; at < stamps.size(); ++at) {
    const Gap gap{stamps[at - 1].end(), stamps[at].time};
    if (gap.length() > kLongestBlink) breaks.push_back(gap);
  }
  return breaks;
}

Seconds total_length(const std::vector<Gap>& gaps) {
  Seconds total = 0;
  for (const Gap& gap : gaps) total += gap.length();
  return total;
}

}  // namespace

std::vector<Gap> find_gaps(const Tracks& tracks, const Survey& survey) {
  const std::vector<Picture> pictures = in_order(tracks.picture);
  const std::vector<Pause> pauses = pauses_in(pictures);
  const std::vector<Gap> breaks = breaks_in_sound(tracks);
  const bool damaged =
      survey.skipped_bytes > 0 || std::ranges::any_of(tracks.picture, &Stream::errors);

  std::vector<Gap> gaps;
  // A recording begins wherever it was started, and may take a while to have a whole picture.
  const Stream& first = *tracks.picture[0];
  if (const Seconds lost = first.pictures.lost_at_the_start;
      damaged && !survey.broadcast && lost > kLongestBlink) {
    gaps.push_back({first.stamps[0].time - lost, first.stamps[0].time});
  }
  for (const auto& [gap, breaks_motion] : pauses) {
    const auto silence = std::ranges::upper_bound(breaks, gap.start, {}, &Gap::end);
    const bool lacks_sound = silence != breaks.end() && silence->start < gap.end;
    if (damaged || lacks_sound || breaks_motion) gaps.push_back(gap);
  }
  std::ranges::sort(gaps, {}, &Gap::end);
  return gaps;
}

bool are_brief(const std::vector<Gap>& gaps, Seconds length) {
  return std::ranges::none_of(gaps, is_a_stretch) &&
         total_length(gaps) <= std::max(kLongestBlink, kMostBlinkingShare * length);
}

std::string describe(const std::vector<Gap>& gaps) {
  const auto first = static_cast<std::int64_t>(std::max(0.0, gaps.at(0).start));
  return fmt::format("{:.1f} s of its pictures are missing, first at {}:{:02}", total_length(gaps),
                     first / 60, first % 60);
}

}  // namespace kvod::ingest
