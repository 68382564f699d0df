// A cache that has all that kvod has, but for the multicast between nodes. Each point of a film is
// a problem of its own, so it is played at sampled points: journal/baselines.md.
#include <tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/core/random.h"
#include "lab/baselines/chooser.h"
#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

constexpr int kPointsOfAFilm = 24;
// The parts of the synch buffer that are tried for film between viewers. The rest is kept for good.
constexpr std::array kPartsForHolds = {0.0, 0.06, 0.125, 0.25, 0.5, 0.75, 1.0};
constexpr int kHalvings = 10;  // in the search for the reach

// One play's way to a point, which it may leave before it is there.
struct Way {
  Seconds from;
  Seconds due;
  Seconds until;
  Seconds stays;
};

struct Point {
  std::uint32_t title;
  Seconds position;
  Seconds film;  // that it stands for
  double streams;
  std::vector<Way> ways;
};

// Only those to which somebody comes.
std::vector<Point> points_of(const Audience& audience, std::span<const Play> of_node) {
  std::map<std::uint32_t, std::vector<const Play*>> by_title;
  for (const Play& play : of_node) by_title[play.title].push_back(&play);
  std::vector<Point> points;
  for (const auto& [title, plays] : by_title) {
    const Seconds film = audience.catalog()[title].timeline.length() / kPointsOfAFilm;
    Random random(title, plays.front()->node);
    for (int index = 0; index < kPointsOfAFilm; ++index) {
      Point point{title, random.between(index, index + 1) * film, film, plays.front()->streams};
      for (const Play* play : plays) {
        const Seconds due = point.position - play->phase;
        if (due >= play->from) point.ways.push_back({play->from, due, play->until, play->stays});
      }
      if (!point.ways.empty()) points.push_back(std::move(point));
    }
  }
  return points;
}

// The cache keeps a point while a viewer who lacks it is within `reach` of taking it into its box.
// Calls `miss` at each time when it must come from a server, and `hold` with each time that it is
// kept for.
void play_point(const Point& point, Seconds reach, Seconds box, const auto& miss,
                const auto& hold) {
  struct Sight {
    Seconds from;
    Seconds until;
    std::optional<Seconds> due;  // unless it leaves first
    bool is_served = false;
  };
  std::vector<Sight> sights;
  for (const Way& way : point.ways) {
    const Seconds from = std::max(way.from, way.due - box - reach);
    if (from > way.until) continue;
    const Seconds takes = std::max(way.from, way.due - box);
    sights.push_back({from, takes < way.until ? takes : way.until + way.stays,
                      way.due < way.until ? std::optional(way.due) : std::nullopt});
  }
  std::vector<Sight*> by_due;
  std::ranges::sort(sights, {}, &Sight::from);
  for (Sight& sight : sights) {
    if (sight.due) by_due.push_back(&sight);
  }
  std::ranges::sort(by_due, {}, &Sight::due);
  auto next = sights.begin();
  for (const Sight* first : by_due) {
    if (first->is_served) continue;
    const Seconds missed = *first->due;
    miss(missed);
    Seconds until = missed;
    for (; next != sights.end() && next->from <= until; ++next) {
      next->is_served = true;
      until = std::max(until, next->until);
    }
    hold(missed, until);
  }
}

// As long as the film that it stands for, and folded back at the ends of the run.
void add_miss(Series& misses, const Point& point, Seconds at, Seconds duration) {
  const Seconds half = std::min(point.film, duration) / 2;
  const double level = point.streams * point.film / (2 * half);
  misses.add_level(std::max(0.0, at - half), std::min(at + half, duration), level);
  if (at < half) misses.add_level(0, half - at, level);
  if (at + half > duration) misses.add_level(2 * duration - at - half, duration, level);
}

// The misses at the longest reach whose holds fit `room`, on average.
Series misses_of(const std::vector<const Point*>& points, Seconds room, Seconds box,
                 const Scenario& scenario) {
  const auto held_at = [&](Seconds reach) {
    double held = 0;
    for (const Point* point : points) {
      const auto hold = [&](Seconds from, Seconds until) {
        const Seconds measured =
            std::min(until, scenario.duration) - std::max(from, scenario.measure_from);
        held += point->film * point->streams * std::max(0.0, measured);
      };
      play_point(*point, reach, box, [](Seconds) {}, hold);
    }
    return held / (scenario.duration - scenario.measure_from);
  };
  Seconds fits = 0.01;
  Seconds too_long = scenario.duration;
  for (int halving = 0; room > 0 && halving < kHalvings; ++halving) {
    const Seconds reach = std::sqrt(fits * too_long);
    (held_at(reach) <= room ? fits : too_long) = reach;
  }
  Series misses;
  for (const Point* point : points) {
    const auto miss = [&](Seconds at) { add_miss(misses, *point, at, scenario.duration); };
    play_point(*point, fits, box, miss, [](Seconds, Seconds) {});
  }
  return misses;
}

}  // namespace

Series fair_cache(const Audience& audience, const Demand& demand, Seconds box_memory) {
  const Scenario& scenario = audience.scenario();
  const ClusterSpec& cluster = scenario.cluster;
  const Chooser chooser(audience, demand);
  Series all{{0}};  // none is a figure too
  for (const auto& alike : chooser.nodes_by_audiences()) {
    const std::vector<std::uint32_t>& nodes = alike.second;
    const std::vector<Chooser::Piece> ranking = chooser.rank(alike.first, true);
    std::array<Chooser::Contents, kPartsForHolds.size()> choices;
    std::ranges::transform(kPartsForHolds, choices.begin(), [&](double part) {
      return chooser.choose(ranking, cluster.flash + (1 - part) * cluster.synch_buffer);
    });
    std::vector<Series> best(nodes.size());
    tbb::parallel_for(std::size_t{0}, nodes.size(), [&](std::size_t at) {
      const std::vector<Point> points =
          points_of(audience, std::ranges::equal_range(demand.plays, nodes[at], {}, &Play::node));
      std::array<Series, kPartsForHolds.size()> tried;
      for (std::size_t choice = 0; choice < choices.size(); ++choice) {
        const Chooser::Contents& kept = choices[choice];
        std::vector<const Point*> absent;
        for (const Point& point : points) {
          const auto piece = static_cast<BlockIndex>(point.position / chooser.piece());
          if (!kept.pieces[point.title].contains(piece)) absent.push_back(&point);
        }
        tried[choice] =
            misses_of(absent, kPartsForHolds[choice] * cluster.synch_buffer, box_memory, scenario);
        for (const Play& scan : demand.scans) {
          if (scan.node != nodes[at] || kept.scan_tracks[scan.title]) continue;
          tried[choice].add_level(scan.from, scan.until, kScanTrackStreams * scan.streams);
        }
      }
      best[at] = std::ranges::min(tried, {}, [&](const Series& misses) {
        return misses.mean(scenario.measure_from, scenario.duration);
      });
    });
    for (const Series& misses : best) all.merge(misses);
  }
  return all;
}

}  // namespace kvod::lab
