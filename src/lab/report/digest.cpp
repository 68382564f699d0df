#include "lab/report/digest.h"

#include "lab/history/json_file.h"

namespace kvod::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeName, role, index)
namespace history {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, t, healed, kind, target, from)
}  // namespace history
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, promise, t, viewer, frame, what)

template <typename Json>
void to_json(Json& json, const Verdict& verdict) {
  json = {{"counts", verdict.counts}, {"examples", verdict.examples}};
}
// An older digest counts fewer promises.
template <typename Json>
void from_json(const Json& json, Verdict& verdict) {
  const Json& counts = json.at("counts");
  for (std::size_t promise = 0; promise < std::min(counts.size(), verdict.counts.size());
       ++promise) {
    counts.at(promise).get_to(verdict.counts[promise]);
  }
  json.at("examples").get_to(verdict.examples);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Suspicion, test, violation, until, title, nodes,
                                                title_id, last_effect)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Admission, t, viewer, node, title)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Reading, film, room, titles)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stint, kind, from, until, node, title, phase, reach)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Evidence, verdict, suspicions, newcomers, faults,
                                                nodes, nearly_full, viewers, last_frame_at,
                                                readings, stints)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Departure, node, arrived, left)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Distribution, buckets, count, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Tally, measure_from, measure_until, viewers, sessions_refused, start_ms, control_ms, save_ms,
    behind_live_ms, scan_fps_min, frames_presented, frames_unverified, gap_frames, stall_ms,
    interrupted, line_overruns, server_streams, interaction_streams, plant_streams,
    plant_repair_streams, server_feedback, access_feedback, cpu_cores, synch_buffer_peak, merges,
    merges_failed, merge_s, moves, plant_joins, server_reserved, core_groups, core_joins,
    plant_groups_peak, flash_read_streams, flash_written, departures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Digest, evidence, tally)

Digest Digest::load(const std::filesystem::path& file) {
  auto digest = read_json<Digest>(file);
  const auto sound = [](const Violation& one) { return one.promise <= Promise::kSharing; };
  const auto named = [](const history::Fault& one) { return one.target.role <= Role::kBoxes; };
  if (!std::ranges::all_of(digest.evidence.verdict.examples, sound) ||
      !std::ranges::all_of(digest.evidence.faults, named) ||
      !std::ranges::all_of(digest.evidence.suspicions, [&](const Suspicion& one) {
        return sound(one.violation) && !one.nodes.empty();
      })) {
    throw UsageError("{} is damaged", file.string());
  }
  return digest;
}

void Digest::save(const std::filesystem::path& file) const {
  write_text(file, nlohmann::json(*this).dump());
}

void Digest::merge(const Digest& other) {
  evidence.merge(other.evidence);
  tally.merge(other.tally);
}

}  // namespace kvod::lab
