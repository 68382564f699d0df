#include "lab/report/measure.h"

#include <algorithm>
#include <cmath>

namespace kvod::lab {
namespace {

using namespace history;

constexpr Seconds kShortestScan = 2;

void add_wait(Seconds from, Seconds until, const Tally& tally, Distribution& ms) {
  if (tally.measures(from)) ms.add((until - from) * 1000);
}

// A gap is no answer, so the wait is for a frame, or until the stretch is over.
Seconds answered_at(const Stretch& stretch) {
  return stretch.first_frame_at().value_or(stretch.until);
}

void measure_waits(const Session& session, Tally& tally) {
  if (!session.refused) {
    const Seconds started =
        session.admitted ? answered_at(session.stretches.front()) : session.ended_at;
    add_wait(session.opened_at, started, tally, tally.start_ms);
  }
  for (const Request& request : session.requests) {
    if (request.fate != Request::Fate::kTookEffect &&
        request.command.kind != Command::Kind::kPause) {
      add_wait(request.t, request.settled_at, tally, tally.control_ms);
    }
  }
  for (const Stretch& stretch : session.stretches) {
    if (stretch.request && stretch.mode != Stretch::Mode::kPause) {
      add_wait(session.requests[*stretch.request].t, answered_at(stretch), tally, tally.control_ms);
    }
  }
}

void measure_age(const Session& session, const Stretch& stretch, Tally& tally) {
  const bool lands_live = stretch.request
                              ? session.requests[*stretch.request].command.live_frame.has_value()
                              : &stretch == &session.stretches.front() && session.open.live_frame;
  const std::optional<Seconds> shown = stretch.first_frame_at();
  const Timeline& timeline = session.timeline;
  if (!lands_live || !shown || !timeline.extent.live_since || !tally.measures(*shown)) return;
  const Seconds position = timeline.time_of(stretch.asked.value_or(0));
  tally.behind_live_ms.add((timeline.on_air(to_date(*shown)) - position) * 1000);
}

// A save that is never acknowledged waits until a later position is, or the session ends.
void measure_saves(const Session& session, Tally& tally) {
  Seconds superseded_at = session.ended_at;
  for (auto record = session.saves.rbegin(); record != session.saves.rend(); ++record) {
    const Seconds given_up = record->save.bookmark ? session.ended_at : superseded_at;
    add_wait(record->t, record->acknowledged_at.value_or(std::max(given_up, record->t)), tally,
             tally.save_ms);
    if (!record->save.bookmark) superseded_at = record->acknowledged_at.value_or(superseded_at);
  }
}

std::uint64_t measured_frames(Seconds t, const Frames& run, const Tally& tally) {
  if (run.count < 1) return 0;
  if (run.count == 1 || run.t_last <= t) return tally.measures(t) ? run.count : 0;
  const auto count = static_cast<double>(run.count);
  const auto before = [&](Seconds limit) {
    return std::clamp(std::ceil((limit - t) / (run.t_last - t) * (count - 1) - 1e-3), 0.0, count);
  };
  return static_cast<std::uint64_t>(before(tally.measure_until) - before(tally.measure_from));
}

void measure_picture(const Session& session, const Stretch& stretch, Tally& tally) {
  for (const Line& line : stretch.picture) {
    if (const auto* run = std::get_if<Frames>(&line.event)) {
      const std::uint64_t frames = measured_frames(line.t, *run, tally);
      tally.frames_presented += frames;
      if (!session.open.verifies) tally.frames_unverified += frames;
    }
    if (!tally.measures(line.t)) continue;
    if (const auto* gap = std::get_if<Gap>(&line.event)) tally.gap_frames += gap->count;
    if (const auto* stall = std::get_if<Stall>(&line.event)) tally.stall_ms.add(stall->ms);
  }
}

// A scan lasts until the viewer's next command, whose wait is in control_ms.
void measure_scan(const Session& session, const Stretch& scan, Tally& tally) {
  const std::size_t next = *scan.request + 1;
  const Seconds until = next < session.requests.size() ? session.requests[next].t : scan.until;
  if (!tally.measures(scan.from) || until - scan.from < kShortestScan) return;
  double pictures = 0;
  for (const Line& line : scan.picture) {
    const auto* run = std::get_if<Frames>(&line.event);
    if (run != nullptr && line.t <= until) pictures += static_cast<double>(run->count);
  }
  tally.add_scan(pictures / (until - scan.from));
}

void measure_nodes(const Session& session, Tally& tally) {
  if (!session.admitted) return;
  for (std::size_t next = 1; next < session.residences.size(); ++next) {
    const Residence& residence = session.residences[next];
    const Residence& last = session.residences[next - 1];
    if (residence.node == last.node) continue;
    tally.departures.push_back({last.node, last.from, residence.from});
    if (tally.measures(residence.from)) ++tally.moves;
  }
  if (!session.box) return;
  for (const Seconds t : session.box->joins) {
    if (tally.measures(t)) ++tally.plant_joins[session.nodes_during(t, t).back()];
  }
}

}  // namespace

void measure(const Session& session, Tally& tally) {
  if (session.refused && tally.measures(session.ended_at)) {
    ++tally.sessions_refused;
    if (const auto group = session.open.service_group) ++tally.refused_by_service_group[*group];
  }
  if (session.admitted) tally.viewers.add_level(session.admitted_at(), session.ended_at);
  if (session.box) tally.line_overruns += session.box->line_overruns;
  measure_waits(session, tally);
  measure_saves(session, tally);
  measure_nodes(session, tally);
  for (const Stretch& stretch : session.stretches) {
    measure_picture(session, stretch, tally);
    measure_age(session, stretch, tally);
    if (stretch.mode == Stretch::Mode::kInterrupted) {
      tally.interrupted += std::max(0.0, std::min(stretch.until, tally.measure_until) -
                                             std::max(stretch.from, tally.measure_from));
    }
    if (stretch.mode == Stretch::Mode::kScan) measure_scan(session, stretch, tally);
  }
}

}  // namespace kvod::lab
