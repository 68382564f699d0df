#include "lab/report/tally.h"

#include <algorithm>
#include <cmath>

namespace kvod::lab {

double Tally::verified_share() const {
  if (frames_presented == 0) return 1;
  return 1 - static_cast<double>(frames_unverified) / static_cast<double>(frames_presented);
}

void Tally::add(const history::Usage& usage) {
  const Seconds second = std::round(usage.t);
  if (usage.cpu_cores) cpu_cores[raw(usage.node.role)].add(second, *usage.cpu_cores);
  if (usage.node.role == Role::kServer) {
    server_streams.add(second, usage.streams);
    interaction_streams.add(second, usage.interaction_streams);
    if (usage.feedback) server_feedback.add(second, *usage.feedback);
    if (usage.reserved) server_reserved.add(second, *usage.reserved);
    if (usage.groups) core_groups.add(second, *usage.groups);
  }
  if (usage.node.role != Role::kAccess) return;
  plant_streams.add(second, usage.streams);
  plant_repair_streams.add(second, usage.repair_streams);
  if (usage.feedback) access_feedback.add(second, *usage.feedback);
  if (usage.joins) core_joins.add(second, *usage.joins);
  flash_read_streams.add(second, usage.flash_read_streams);
  if (!measures(second)) return;
  plant_groups_peak = std::max(plant_groups_peak, usage.groups);
  flash_written += usage.flash_written;
  synch_buffer_peak = std::max(synch_buffer_peak, usage.buffer);
  merges += usage.merges;
  merges_failed += usage.merges_failed;
  for (const Seconds time : usage.merge_times) merge_s.add(time);
}

void Tally::add(const history::ServiceGroupLoad& load) {
  if (!measures(load.t)) return;
  double& peak = peak_by_service_group[load.group];
  peak = std::max(peak, load.streams);
}

void Tally::merge(const Tally& other) {
  for (const auto series :
       {&Tally::viewers, &Tally::server_streams, &Tally::interaction_streams, &Tally::plant_streams,
        &Tally::plant_repair_streams, &Tally::server_feedback, &Tally::access_feedback,
        &Tally::server_reserved, &Tally::core_groups, &Tally::core_joins,
        &Tally::flash_read_streams}) {
    (this->*series).merge(other.*series);
  }
  for (const auto distribution : {&Tally::start_ms, &Tally::control_ms, &Tally::save_ms,
                                  &Tally::stall_ms, &Tally::merge_s, &Tally::behind_live_ms}) {
    (this->*distribution).merge(other.*distribution);
  }
  for (const auto count : {&Tally::sessions_refused, &Tally::frames_presented,
                           &Tally::frames_unverified, &Tally::gap_frames, &Tally::line_overruns,
                           &Tally::merges, &Tally::merges_failed, &Tally::moves}) {
    this->*count += other.*count;
  }
  for (std::size_t role = 0; role < cpu_cores.size(); ++role) {
    cpu_cores[role].merge(other.cpu_cores[role]);
  }
  departures.insert(departures.end(), other.departures.begin(), other.departures.end());
  for (const auto& [node, joins] : other.plant_joins) plant_joins[node] += joins;
  plant_groups_peak = std::max(plant_groups_peak, other.plant_groups_peak);
  for (const auto& [group, count] : other.refused_by_service_group) {
    refused_by_service_group[group] += count;
  }
  for (const auto& [group, peak] : other.peak_by_service_group) {
    peak_by_service_group[group] = std::max(peak_by_service_group[group], peak);
  }
  interrupted += other.interrupted;
  flash_written += other.flash_written;
  if (other.scan_fps_min) add_scan(*other.scan_fps_min);
  synch_buffer_peak = std::max(synch_buffer_peak, other.synch_buffer_peak);
}

void Tally::add_scan(double fps) { scan_fps_min = std::min(scan_fps_min.value_or(fps), fps); }

}  // namespace kvod::lab
