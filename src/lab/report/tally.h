#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "lab/history/events.h"
#include "lab/report/distribution.h"
#include "lab/report/series.h"

namespace kvod::lab {

// A session's time on an access node, which ended with a move to another.
struct Departure {
  int node = 0;
  Seconds arrived = 0;
  Seconds left = 0;
};

// The raw figures of a run, or of some of its viewers and nodes; parts add up with merge(). Series
// cover the whole run, and everything else only what began in the measured period. `run` and
// `simulate` get theirs from the history; `plan` fills one in.
struct Tally {
  Seconds measure_from = 0;
  Seconds measure_until = 0;

  Series viewers;
  std::uint64_t sessions_refused = 0;
  Distribution start_ms;
  Distribution control_ms;
  Distribution save_ms;
  Distribution behind_live_ms;
  std::optional<double> scan_fps_min;
  std::uint64_t frames_presented = 0;
  std::uint64_t frames_unverified = 0;  // of those, by boxes that read only headers
  std::uint64_t gap_frames = 0;
  Distribution stall_ms;
  Seconds interrupted = 0;          // summed over viewers
  std::uint64_t line_overruns = 0;  // over the whole run
  std::uint64_t moves = 0;
  std::vector<Departure> departures;         // over the whole run; the faults are not known yet
  std::map<int, std::uint64_t> plant_joins;  // by boxes, of each access node's groups

  std::map<int, std::uint64_t> refused_by_service_group;
  std::map<int, double> peak_by_service_group;  // in streams

  // Kept by add(Usage).
  Series server_streams;
  Series interaction_streams;
  Series plant_streams;
  Series plant_repair_streams;
  Series server_feedback;
  Series access_feedback;
  std::array<Series, 4> cpu_cores = std::array<Series, 4>();  // by Role; braces crash GCC 12
  Seconds synch_buffer_peak = 0;
  std::uint64_t merges = 0;
  std::uint64_t merges_failed = 0;
  Distribution merge_s;
  Series server_reserved;
  Series core_groups;
  Series core_joins;
  std::optional<double> plant_groups_peak;  // of any one access node
  Series flash_read_streams;
  Seconds flash_written = 0;

  bool measures(Seconds t) const { return t >= measure_from && t < measure_until; }
  // Of the frames presented, those whose every byte was checked.
  double verified_share() const;
  void add(const history::Usage& usage);
  void add(const history::ServiceGroupLoad& load);
  void add_scan(double fps);
  void merge(const Tally& other);
};

}  // namespace kvod::lab
