#include "lab/check/evidence.h"

#include <algorithm>
#include <cmath>

#include "lab/check/checkers.h"
#include "lab/check/demand.h"

namespace kvod::lab {
namespace {

using namespace history;

constexpr double kNearlyFull = 0.8;  // traffic lags reservations: paused viewers hold some

template <typename Item>
void append(std::vector<Item>& to, const std::vector<Item>& from) {
  to.insert(to.end(), from.begin(), from.end());
}

void note_load(const Session& session, Rate rate, bool newcomer, Evidence& evidence) {
  if (newcomer && session.admitted) {
    evidence.newcomers.push_back({session.admitted_at(), session.viewer, session.admitted->node,
                                  session.open.title, session.open.service_group});
  }
  if (session.admitted) {
    // A history does not say whether the node heard a goodbye, and it keeps room for a box that
    // may come back.
    evidence.stays.push_back(stay_of(session.admitted_at(), session.ended_at,
                                     session.admitted->node, rate, session.open.multicast,
                                     session.closed != Close::Reason::kEnd));
    evidence.stays.back().service_group = session.open.service_group;
    evidence.visits.push_back(
        {session.admitted_at(), session.ended_at, session.admitted->node, to_streams(rate)});
  }
  for (const Residence& residence : session.residences) {
    evidence.nodes.insert({Role::kAccess, residence.node});
  }
  for (const Stretch& stretch : session.stretches) {
    if (stretch.mode == Stretch::Mode::kScan) {
      evidence.standstills.push_back(
          {.from = stretch.from, .until = stretch.until, .streams = to_streams(rate)});
    }
    for (const Line& line : stretch.picture) {
      if (const auto* run = std::get_if<Frames>(&line.event)) {
        evidence.last_frame_at = std::max(evidence.last_frame_at, std::optional(run->t_last));
      }
    }
  }
}

void examine_viewer(std::span<const Session> sessions, const std::optional<Facts>& facts,
                    Evidence& evidence) {
  ++evidence.viewers;
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    const Session& session = sessions[index];
    const std::span<const Session> earlier = sessions.first(index);
    Findings findings(session, evidence);
    check_order(session, findings);
    check_content(session, findings);
    check_silence(session, findings);
    check_pace(session, findings);
    check_isolation(session, findings);
    check_refusal(session, earlier, findings);
    check_durability(session, earlier, findings);
    check_resume(session, findings);
    if (facts) check_budget(session, *facts, findings);
    if (facts) append(evidence.stints, stints_of(session, *facts));
    note_load(session, facts ? facts->rate_of(session.open.title) : kOneStream,
              earlier.empty() || earlier.back().closed != Close::Reason::kReboot, evidence);
  }
}

}  // namespace

const Reading* Evidence::reading(NodeName node, int second) const {
  const auto seconds = readings.find(node);
  if (seconds == readings.end()) return nullptr;
  const auto found = seconds->second.find(second);
  return found == seconds->second.end() ? nullptr : &found->second;
}

void Evidence::note(const Usage& usage) {
  const double film = std::max(0.0, usage.streams - usage.repair_streams);
  // A stream that fills a scan track counts as one, and sends far less.
  const double filling = std::min(film, usage.filling);
  const double of_cores =
      usage.cores == 0 ? 0 : usage.cpu_cores.value_or(0) / static_cast<double>(usage.cores);
  readings[usage.node][static_cast<int>(std::lround(usage.t))] = {
      .film = film - filling,
      .room = usage.room,
      .titles = usage.titles,
      .sent = usage.streams,
      .filling = filling,
      .buffer = usage.buffer,
      .flash_written = usage.flash_written,
      .strain = std::max(usage.busiest_thread, of_cores),
      .lacks_time = usage.lacks_time};
}

void Evidence::merge(const Evidence& other) {
  verdict.merge(other.verdict);
  append(suspicions, other.suspicions);
  append(newcomers, other.newcomers);
  append(faults, other.faults);
  append(stints, other.stints);
  append(stays, other.stays);
  append(standstills, other.standstills);
  append(visits, other.visits);
  for (const auto& [node, seconds] : other.readings) {
    readings[node].insert(seconds.begin(), seconds.end());
  }
  nodes.insert(other.nodes.begin(), other.nodes.end());
  nearly_full.insert(other.nearly_full.begin(), other.nearly_full.end());
  viewers += other.viewers;
  last_frame_at = std::max(last_frame_at, other.last_frame_at);
}

Evidence examine(const Recording& recording, const std::optional<Facts>& facts,
                 const std::function<void(std::span<const Session>)>& also) {
  Evidence evidence{.faults = recording.faults};
  for (const ServiceGroupLoad& load : recording.loads) {
    if (facts) check_budget(load, *facts, evidence.verdict);
  }
  for (const auto& [viewer, lines] : recording.viewers) {
    const std::vector<Session> sessions =
        sessions_of(viewer, lines, facts ? facts->duration : recording.last_t);
    examine_viewer(sessions, facts, evidence);
    if (also) also(sessions);
  }
  for (const Fault& fault : recording.faults) evidence.nodes.insert(fault.target);
  for (const Usage& usage : recording.usage) {
    evidence.nodes.insert(usage.node);
    if (usage.node.role == Role::kServer || usage.node.role == Role::kAccess) {
      evidence.note(usage);
    }
    if (!facts) continue;
    check_budget(usage, *facts, evidence.verdict);
    if (usage.node.role == Role::kAccess &&
        usage.streams >= kNearlyFull * facts->cluster.access_streams) {
      evidence.nearly_full.emplace(usage.node.index, std::lround(usage.t));
    }
  }
  return evidence;
}

}  // namespace kvod::lab
