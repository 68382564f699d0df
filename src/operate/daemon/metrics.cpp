#include "operate/daemon/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace kvod::daemon {
namespace {

// A name that ends in _total is a counter, one in start_seconds a histogram, and any other a gauge.
struct Metric {
  const char* where;  // in the status; a node that lacks it has no such metric
  std::string_view name;
  const char* help;
  const char* label = nullptr;  // for an object: its keys become this label's values
};

constexpr Metric kMetrics[] = {
    {"/healthy", "healthy", "1 if the node is fit to serve."},
    {"/trouble_counts", "troubles", "What is wrong now; `kvod status` explains each.", "kind"},
    {"/faults", "faults", "How many of those troubles make `kvod status` fail."},
    {"/draining", "draining", "1 if the node was asked to hand its work to others."},
    {"/uptime_s", "uptime_seconds", "Time since the node started."},
    {"/cpu_s", "cpu_seconds_total", "User and system time."},
    {"/peak_memory_bytes", "peak_memory_bytes", "The most memory that the process has held."},
    {"/titles", "titles", "Titles and renditions in the catalog, as this node knows it."},
    {"/budget/streams", "budget_streams", "The most that the node may send, in streams."},
    {"/budget/stream_bytes_per_s", "stream_bytes_per_second", "The payload rate of one stream."},
    {"/budget/buffer_s", "budget_buffer_seconds", "The most film that the synch buffer may hold."},
    {"/sent", "sent_payload_bytes_total", "Film sent; a multicast counts once.", "purpose"},
    {"/streams", "streams", "Streams that the node runs."},
    {"/shared_streams", "shared_streams", "Streams with more than one receiver."},
    {"/interaction_streams", "interaction_streams", "Private streams that serve a control."},
    {"/feedback_datagrams", "feedback_datagrams_total", "Requests for repair received."},
    {"/events", "events_total", "Abnormal events.", "event"},

    {"/nodes_up", "access_nodes_up", "Access nodes that this server hears."},
    {"/members_faulty", "store_member_faulty", "1 if this server finds it unwell.", "member"},
    {"/load/reserved", "server_reserved_streams", "Streams that access nodes have reserved."},
    {"/films/held", "films_held", "Whole films on this server's disk."},
    {"/films/missing", "films_missing", "Films that this server should hold and does not."},
    {"/films/lost", "films_lost", "Missing films that no other server has whole either."},
    {"/films/withdrawn", "films_withdrawn_total", "Films found damaged."},
    {"/films/refilled", "films_refilled_total", "Films copied from other servers."},

    {"/servers_up", "servers_up", "Servers that this access node hears."},
    {"/sessions", "sessions", "Open sessions, paused ones too."},
    {"/sessions_refused", "sessions_refused_total", "Newcomers refused."},
    {"/boxes/stalls", "viewer_stalls_total", "Stalls that boxes have reported."},
    {"/boxes/gap_frames", "viewer_gap_frames_total", "Frames that boxes have reported lost."},
    {"/boxes/line_failures", "line_failures_total", "Times that a box found its line hopeless."},
    {"/boxes/starts", "viewer_start_seconds", "From an opening to the first picture."},
    {"/boxes/guests", "guests", "Sessions of boxes whose home is another node."},
    {"/boxes/without_multicast", "boxes_without_multicast", "Boxes that hear no multicast."},
    {"/boxes/without_picture", "viewers_without_picture", "Those who should have one."},
    {"/boxes/by_version", "boxes", "Boxes with a session, or rejected of late.", "wire_version"},
    {"/lag_s", "lag_seconds", "How late this access node's timers have been of late."},
    {"/busy", "busy", "1 while it catches up after running late, and takes no newcomer."},
    {"/buffered", "buffer_seconds", "Film in the synch buffer."},
    {"/policy/reserved_streams", "access_reserved_streams", "Streams reserved toward boxes."},
    {"/policy/absent_viewers", "absent_viewers", "Viewers with no session whose room is kept."},
    {"/policy/feeds", "feeds", "Server streams that this access node subscribes to."},
    {"/policy/stream_worth", "stream_worth_seconds", "Buffer that is spent to save one stream."},
    {"/policy/waiting_controls", "waiting_controls", "Controls that wait for capacity now."},
    {"/policy/delayed_controls", "delayed_controls_total", "Controls that had to wait."},
    {"/policy/control_wait_s", "control_wait_seconds_total", "What they waited for.", "cause"},
    {"/policy/merges", "merges_total", "Merges into a shared stream."},
    {"/policy/merges_failed", "merges_failed_total", "Resumes that had to open a service stream."},
    {"/merging_s", "merging_seconds_total", "Time from resume to merge, over all merges."},
    {"/flash/failing", "flash_failing", "1 while the flash is out of use."},
    {"/flash/size_bytes", "flash_size_bytes", "The most that the flash may hold."},
    {"/flash/used_bytes", "flash_used_bytes", "What it holds, and is taking in."},
    {"/flash/titles", "flash_titles", "Whole titles on flash."},
    {"/flash/scan_tracks", "flash_scan_tracks", "Scan tracks on flash."},
    {"/flash/filling", "flash_filling", "Tracks that are being written."},
    {"/flash/viewers", "flash_viewers", "Viewers who play or scan from flash."},
    {"/flash/speed_limit", "flash_limit_viewers", "The most that a slow drive may serve."},
    {"/flash/reads", "flash_reads_total", "Blocks asked of the drive."},
    {"/flash/reading_s", "flash_reading_seconds_total", "The time that those reads took."},
    {"/flash/read_s", "flash_read_film_seconds_total", "Film read from flash."},
    {"/flash/written_s", "flash_written_film_seconds_total", "Film written to flash."},
    {"/flash/drive_writes", "flash_drive_writes", "Times that this drive has been written over."},
    {"/store/batches", "store_batches_total", "Batches sent to the store."},
    {"/store/failed_batches", "store_failed_batches_total", "Batches that the store did not take."},
    {"/store/dropped", "store_dropped_requests_total", "Saves and recalls left unanswered."},

    {"/gateway/players", "gateway_players", "Players with a film open.", "protocol"},
    {"/gateway/idle_connections", "gateway_idle_connections", "Connections with no film open."},
    {"/gateway/pressure", "gateway_pressure", "Share of the time that the busiest thread needs."},
    {"/gateway/full", "gateway_full", "1 while the gateway refuses every newcomer."},
    {"/gateway/cache_bytes", "gateway_cache_bytes", "Film that is held for HLS."},
    {"/gateway/blocks", "gateway_blocks_total", "Blocks that came for HLS.", "outcome"},

    {"/recordings/behind_s", "recording_behind_seconds", "From the air to the servers.", "title"},
    {"/recordings/written", "recording_written_blocks_total", "By this recorder.", "title"},
    {"/recordings/kept", "recording_kept_blocks_total", "Of those, not encoded.", "title"},
    {"/recordings/missing_frames", "recording_missing_frames_total", "In those.", "title"},

    {"/udp/datagrams_sent", "udp_sent_datagrams_total", "Datagrams sent."},
    {"/udp/bytes_sent", "udp_sent_bytes_total", "Bytes sent, without IP and UDP headers."},
    {"/udp/datagrams_received", "udp_received_datagrams_total", "Datagrams received."},
    {"/udp/receive_overflows", "udp_receive_overflows_total", "Reads lost to a full socket."},
    {"/udp/send_drops", "udp_send_drops_total", "Datagrams that could not be sent."},
    {"/udp/join_failures", "udp_join_failures_total", "Groups that could not be joined."},
    {"/udp/groups", "udp_groups", "Multicast groups joined."},
};

// These are in each entry of the status's `service_groups`.
constexpr Metric kServiceGroupMetrics[] = {
    {"/budget_streams", "service_group_budget_streams", "For all the hub's nodes together."},
    {"/streams", "service_group_streams", "Leased by this node; a shared stream counts once."},
    {"/sessions", "service_group_sessions", "Open sessions, paused ones too."},
    {"/sessions_refused", "service_group_sessions_refused_total", "Newcomers refused."},
    {"/stalls", "service_group_stalls_total", "Stalls that boxes have reported."},
    {"/gap_frames", "service_group_gap_frames_total", "Frames that boxes have reported lost."},
    {"/starts", "service_group_start_seconds", "From an opening to the first picture."},
};

prometheus::MetricFamily family_of(const Metric& metric) {
  using enum prometheus::MetricType;
  return {"kvod_" + std::string(metric.name), metric.help,
          metric.name.ends_with("_total")          ? Counter
          : metric.name.ends_with("start_seconds") ? Histogram
                                                   : Gauge};
}

prometheus::ClientMetric::Histogram histogram_of(const Json& value) {
  prometheus::ClientMetric::Histogram histogram{.sample_sum = value.at("sum_s")};
  for (std::size_t at = 0; at < value.at("counts").size(); ++at) {
    histogram.sample_count += value.at("counts")[at].get<std::uint64_t>();
    histogram.bucket.push_back({histogram.sample_count, value.at("bounds_s")[at]});
  }
  return histogram;
}

prometheus::ClientMetric sample_of(const Json& value, const Json& status) {
  prometheus::ClientMetric sample;
  sample.label = {{"role", status.at("role")}, {"node", status.at("node")}};
  if (const std::string hub = status.value("hub", ""); !hub.empty()) {
    sample.label.push_back({"hub", hub});
  }
  if (value.is_object()) {
    sample.histogram = histogram_of(value);
    return sample;
  }
  sample.counter.value = value.is_boolean() ? double(value.get<bool>()) : value.get<double>();
  sample.gauge.value = sample.counter.value;
  return sample;
}

void add_service_groups(const Json& status, std::vector<prometheus::MetricFamily>& families) {
  const Json groups = status.value("service_groups", Json::object());
  if (groups.empty()) return;
  for (const Metric& metric : kServiceGroupMetrics) {
    auto& samples = families.emplace_back(family_of(metric)).metric;
    for (const auto& [name, group] : groups.items()) {
      samples.push_back(sample_of(group.at(Json::json_pointer(metric.where)), status));
      samples.back().label.push_back({"service_group", name});
    }
  }
}

}  // namespace

std::string to_prometheus(Json status) {
  std::map<std::string, int> trouble_counts;
  int faults = 0;
  for (const Json& trouble : status.at("troubles")) {
    ++trouble_counts[trouble.at("kind")];
    if (trouble.at("fault")) ++faults;
  }
  status["trouble_counts"] = trouble_counts;
  status["faults"] = faults;

  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : kMetrics) {
    const Json::json_pointer where(metric.where);
    if (!status.contains(where) || status.at(where).is_null()) continue;
    auto& samples = families.emplace_back(family_of(metric)).metric;
    if (metric.label == nullptr) {
      samples.push_back(sample_of(status.at(where), status));
      continue;
    }
    for (const auto& [key, value] : status.at(where).items()) {
      samples.emplace_back(sample_of(value, status)).label.push_back({metric.label, key});
    }
  }
  add_service_groups(status, families);
  return prometheus::TextSerializer().Serializer::Serialize(families);
}

}  // namespace kvod::daemon
