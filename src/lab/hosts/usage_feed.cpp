#include "lab/hosts/usage_feed.h"

#include "lab/history/json_file.h"
#include "lab/history/outage.h"

namespace kvod::lab {

UsageFeed::UsageFeed(NodeName node, std::filesystem::path file, const Scenario& scenario,
                     std::int64_t start_unix_s)
    : node_(node),
      tail_(std::move(file)),
      stream_bytes_(scenario.stream_bytes_per_s()),
      faults_(scenario.faults),
      duration_(scenario.duration),
      start_unix_s_(start_unix_s) {}

std::vector<history::Usage> UsageFeed::take() {
  std::vector<history::Usage> seconds;
  for (const nlohmann::json& line : tail_.take()) {
    const auto t = static_cast<Seconds>(line.at("unix_s").get<std::int64_t>() - start_unix_s_);
    if (t < 0 || t >= duration_) continue;
    history::Usage usage{.t = t,
                         .node = node_,
                         .buffer = line.value("buffer_s", 0.0),
                         .feedback = line.value("feedback", 0.0),
                         .cpu_cores = line.value("cpu_s", 0.0),
                         .merges = line.value("merges", std::uint64_t{0}),
                         .merges_failed = line.value("merges_failed", std::uint64_t{0}),
                         .merge_times = line.value("merge_s", std::vector<Seconds>())};
    usage.flash_read_streams = line.value("flash_read_s", 0.0);
    usage.flash_written = line.value("flash_written_s", 0.0);
    usage.lacks_time = line.contains("/events/beats_without_time"_json_pointer);
    usage.busiest_thread = line.value("busiest_thread_s", 0.0);
    usage.cores = line.value("cores", std::size_t{0});
    usage.joins = line.value("joins", 0.0);
    if (node_.role == Role::kServer && history::is_near_a_servers_fault(t, faults_)) {
      line.at("titles").get_to(usage.titles);
    }
    note_levels(usage, line.at("levels"));
    count_streams(usage, line.at("payload_bytes"), stream_bytes_);
    seconds.push_back(std::move(usage));
  }
  return seconds;
}

nlohmann::json levels_in(const nlohmann::json& status) {
  const auto at = [&](const char* where) {
    return status.value(nlohmann::json::json_pointer(where), nlohmann::json());
  };
  return {{"reserved", at("/load/reserved")},
          {"filling", status.value("/load/filling"_json_pointer, 0.0)},
          {"groups", at("/shared_streams")},
          {"room", at(status.contains("load") ? "/load/for_anyone" : "/policy/free_for_controls")}};
}

void note_levels(history::Usage& usage, const nlohmann::json& levels) {
  levels.at("reserved").get_to(usage.reserved);
  levels.at("groups").get_to(usage.groups);
  levels.at("room").get_to(usage.room);
  levels.at("filling").get_to(usage.filling);
}

void count_streams(history::Usage& usage, const nlohmann::json& payload_bytes,
                   double stream_bytes) {
  const auto streams = [&](const char* purpose) {
    return payload_bytes.at(purpose).get<double>() / stream_bytes;
  };
  usage.interaction_streams = streams("interaction");
  usage.repair_streams = streams("parity") + streams("repair");
  usage.streams = streams("service") + usage.interaction_streams + usage.repair_streams;
}

}  // namespace kvod::lab
