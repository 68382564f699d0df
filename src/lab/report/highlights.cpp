#include "lab/report/highlights.h"

#include <fmt/format.h>

#include <cmath>

namespace kvod::lab {
namespace {

std::string counted(std::uint64_t count) { return readable(static_cast<double>(count)); }

void add_latency(std::vector<Highlight>& all, const char* label, const Distribution& ms) {
  if (ms.count == 0) return;
  all.push_back({label, readable(ms.quantile(0.99)) + " ms",
                 fmt::format("p99 of {}; median {} ms, longest {} ms", counted(ms.count),
                             readable(ms.quantile(0.5)), readable(ms.max))});
}

}  // namespace

std::string readable(double value) {
  if (value < 100) return fmt::format("{:.3g}", value);
  return fmt::format("{}", fmt::group_digits(std::llround(value)));
}

std::string describe_run(const history::Facts& facts) {
  return fmt::format("kvod {} at {} kbit/s, seed {}, measured from {} s to {} s", facts.mode,
                     readable(facts.bitrate_kbps), facts.seed, readable(facts.measure_from),
                     readable(facts.duration));
}

std::vector<Highlight> highlights(const Report& report) {
  const Tally& tally = report.tally;
  const double viewers = report.mean(tally.viewers);
  const double streams = report.mean(tally.server_streams);
  std::vector<Highlight> all = {
      {"Viewers", readable(viewers),
       fmt::format("mean; {} sessions refused", counted(tally.sessions_refused))},
      {"Server streams", readable(report.busiest_minute(tally.server_streams)),
       fmt::format("busiest minute; mean {}, of which {} private", readable(streams),
                   readable(report.mean(tally.interaction_streams)))},
      {"Sharing", streams > 0 ? readable(viewers / streams) : "-",
       fmt::format("viewers a server stream; {} merges, {} failed", counted(tally.merges),
                   counted(tally.merges_failed))},
      {"Plant streams", readable(report.mean(tally.plant_streams)),
       fmt::format("mean; fullest synch buffer {} s of {} s", readable(tally.synch_buffer_peak),
                   readable(report.facts.cluster.synch_buffer))}};
  if (tally.line_overruns > 0) {
    all.back().detail +=
        fmt::format("; {} packets overran a box's line", counted(tally.line_overruns));
  }
  add_latency(all, "Start", tally.start_ms);
  add_latency(all, "Controls", tally.control_ms);
  add_latency(all, "Failover", report.failover_ms());
  if (tally.behind_live_ms.count > 0) add_latency(all, "Behind live", tally.behind_live_ms);
  add_latency(all, "Saves", tally.save_ms);
  if (report.has_boxes()) {
    all.push_back(
        {"Frames", counted(tally.frames_presented),
         fmt::format("presented; {} in gaps; {} stalls, longest {} ms", counted(tally.gap_frames),
                     counted(tally.stall_ms.count), readable(tally.stall_ms.max))});
    if (tally.frames_unverified > 0) {
      all.back().detail +=
          fmt::format("; only {:.1f}% checked byte by byte", 100 * tally.verified_share());
    }
  }
  return all;
}

}  // namespace kvod::lab
