#include "service/flash/popularity.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::flash {
namespace {

constexpr Seconds kHour = 3600;
constexpr Seconds kLastingHalfLife = 7 * 24 * kHour;
constexpr Seconds kRecentHalfLife = 6 * kHour;
constexpr Seconds kForecastLasts = 3 * 24 * kHour;
constexpr double kRevisedBy = 1.15;
constexpr double kPicturesPerBlock = 2;  // that a scan shows in a block's time

// The least and the most that a count of chance events can be taken to stand for. The square root
// of a Poisson count has a standard deviation of about a half.
std::pair<double, double> bounds_of(double count) {
  constexpr double kDeviations = 2.5;
  const double root = std::sqrt(count);
  return {std::pow(std::max(0.0, root - kDeviations / 2), 2), std::pow(root + kDeviations / 2, 2)};
}

// A new title's first counts are less than any old one's. So a third of the record is for the
// tracks that were watched last, which gives it time to gather the counts of all the nodes.
void forget_the_least(std::map<TrackId, Popularity::Counts>& tracks) {
  constexpr std::size_t kMostWatched = Popularity::kMostTracks * 2 / 3;
  if (tracks.size() <= Popularity::kMostTracks) return;
  struct Entry {
    std::uint32_t added;
    double lasting;
    TrackId id;

    auto operator<=>(const Entry&) const = default;
  };
  std::vector<Entry> order;
  order.reserve(tracks.size());
  for (const auto& [id, counts] : tracks) order.push_back({counts.added, counts.lasting, id});
  const auto most_watched = order.end() - kMostWatched;
  const auto kept = order.end() - Popularity::kMostTracks;
  std::ranges::nth_element(order, most_watched, {}, &Entry::lasting);
  std::nth_element(order.begin(), kept, most_watched);
  std::for_each(order.begin(), kept, [&](const Entry& least) { tracks.erase(least.id); });
}

// The standing that each forecast gives: that of the play track which has its rank now.
std::map<TrackId, double> expected_standings(const Popularity& popularity) {
  std::map<TrackId, double> expected;
  if (popularity.forecasts.empty()) return expected;
  std::vector<double> standings;
  for (const auto& [id, counts] : popularity.tracks) {
    if (id.track == Track::kPlay && counts.standing > 0) standings.push_back(counts.standing);
  }
  std::ranges::sort(standings, std::greater{});
  const double least = standings.empty() ? 1 : standings.back();
  for (const auto& [title, forecast] : popularity.forecasts) {
    const std::size_t rank = std::max(1U, forecast.rank);
    expected[{title, Track::kPlay}] = rank <= standings.size() ? standings[rank - 1] : least / rank;
  }
  return expected;
}

}  // namespace

void count(Viewings& viewings, const Title& title, Track track, Seconds time) {
  const double speed = track == Track::kScan ? kPicturesPerBlock : 1;
  viewings[{title.viewings_id(), track}] += speed * time / title.timeline.length();
}

void Popularity::add(Seconds today, const Viewings& viewings) {
  // A node whose clock is wrong may fade the counts too much, but all alike, and not to nothing.
  const Seconds age = std::clamp(today - std::exchange(date, today), 0.0, kLastingHalfLife);
  std::erase_if(forecasts, [today](const auto& entry) { return entry.second.until < today; });
  const double lasts = std::exp2(-age / kLastingHalfLife);
  const double stays_recent = std::exp2(-age / kRecentHalfLife);
  for (auto& [id, counts] : tracks) {
    counts.lasting *= lasts;
    counts.recent *= stays_recent;
  }
  ++additions;
  for (const auto& [id, times] : viewings) {
    if (times <= 0) continue;
    Counts& counts = tracks[id];
    counts.lasting += times;
    counts.recent += times;
    counts.added = additions;
  }
  forget_the_least(tracks);

  Counts all;
  for (const auto& [id, counts] : tracks) {
    all.lasting += counts.lasting;
    all.recent += counts.recent;
  }
  if (all.recent <= 0) return;
  for (auto& [id, counts] : tracks) {
    // A title that is suddenly wanted, or no longer is, need not wait weeks for its count to say
    // so.
    const auto [least, most] = bounds_of(counts.recent);
    const double scale = all.lasting / all.recent;
    counts.lasting = std::clamp(counts.lasting, least * scale, most * scale);
    const double share = counts.lasting / all.lasting;
    if (share > counts.standing * kRevisedBy || share < counts.standing / kRevisedBy) {
      counts.standing = share;
    }
  }
}

Ranking Popularity::rank(const Directory& directory) const {
  const std::map<TrackId, double> expected = expected_standings(*this);
  std::vector<std::pair<double, TrackId>> order;
  for (const auto& [id, title] : directory.titles()) {
    if (title.retired) continue;
    for (const Track track : {Track::kPlay, Track::kScan}) {
      const auto found = tracks.find({title.viewings_id(), track});
      // No share is over 1, so pinned titles come first, and their scan tracks next.
      const double pin = !pinned.contains(title.viewings_id()) ? 0 : track == Track::kPlay ? 4 : 2;
      const auto forecast = expected.find({title.viewings_id(), track});
      const double merit = pin + std::max(found == tracks.end() ? 0 : found->second.standing,
                                          forecast == expected.end() ? 0 : forecast->second);
      if (merit > 0) order.emplace_back(-merit, TrackId{id, track});
    }
  }
  std::ranges::sort(order);
  Ranking ranking(order.size());
  std::ranges::transform(order, ranking.begin(), &std::pair<double, TrackId>::second);
  return ranking;
}

void Popularity::set_pinned(TitleId title, bool is_pinned) {
  pinned.erase(title);
  std::erase(unpinned, title);
  if (is_pinned) {
    pinned.insert(title);
    return;
  }
  unpinned.push_back(title);
  if (unpinned.size() > kMostUnpinned) unpinned.erase(unpinned.begin());
}

void Popularity::expect(const Title& title, std::uint32_t rank, Seconds today) {
  const auto opens = title.window.opens.value_or(std::chrono::sys_seconds{});
  const Seconds from = std::max<Seconds>(today, opens.time_since_epoch().count());
  forecasts[title.viewings_id()] = {rank, from + kForecastLasts};
  if (forecasts.size() <= kMostForecasts) return;
  forecasts.erase(
      std::ranges::max_element(forecasts, {}, [](const auto& entry) { return entry.second.rank; }));
}

Seconds Popularity::period() const {
  constexpr double kTracksPerSecond = 40;
  constexpr Seconds kShortest = 10;
  return std::max(kShortest, static_cast<double>(tracks.size()) / kTracksPerSecond);
}

}  // namespace kvod::flash
