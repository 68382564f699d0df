#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/verdict.h"
#include "lab/history/facts.h"
#include "lab/report/tally.h"

namespace kvod::lab {

// What another design would have needed for the same audience.
struct Baseline {
  std::string key;    // in report.json
  std::string label;  // for people
  Series server_streams;
};

struct Purchase {
  double server_streams = 0;  // in the busiest minute
  int servers = 0;            // to buy, with one down
  double cost = 0;            // of those, and of the access nodes' memory and flash
};

// What one size of synch buffer and of flash needs.
struct SizingPoint {
  struct Cache {
    std::string key;
    std::string label;
    Purchase purchase;
  };

  Seconds synch_buffer = 0;
  Seconds flash = 0;
  Purchase purchase;
  std::vector<Cache> caches;  // on the same hardware
};

// All that report.json and report.html are made from. A figure with nothing behind it is written
// as null: a series that nothing was added to, and in `plan` all that is counted in frames.
struct Report {
  history::Facts facts;
  Tally tally;
  Verdict verdict;
  std::vector<history::Fault> faults;
  std::vector<Baseline> baselines;
  std::vector<SizingPoint> sizing;
  std::map<std::string, double> counters;  // anything else worth keeping, under "counters"

  bool has_boxes() const { return facts.mode != "plan"; }
  // Both over the measured period.
  double mean(const Series& series) const {
    return series.mean(facts.measure_from, facts.duration);
  }
  double busiest_minute(const Series& series) const;
  // From each failure of an access node in the measured period, to each of its viewers' moves.
  Distribution failover_ms() const;
};

// Writes DIR/report.json and DIR/report.html.
void write_report(const std::filesystem::path& dir, const Report& report);

// For the terminal: viewers, streams, sharing, latency and the verdict.
std::string summarize(const Report& report);

}  // namespace kvod::lab
