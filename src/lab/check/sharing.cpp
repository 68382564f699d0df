#include "lab/check/sharing.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "lab/check/findings.h"
#include "lab/history/outage.h"

namespace kvod::lab {
namespace {

using namespace history;

constexpr int kWindow = 10;  // seconds
constexpr int kWindowsInARow = 3;
constexpr Seconds kTimeToMerge = 15;
constexpr Seconds kTimeToRegroup = 30;  // after a fault
constexpr Seconds kTogether = 2;
constexpr Seconds kBoxKeepsForItself = 4;

// What is allowed, in multiples of a title's rate.
constexpr double kForACompany = 2;
constexpr double kForTheUnsteady = 4;
constexpr double kLineToMerge = 2.625;  // a merging box takes two streams, and their repair
constexpr double kMargin = 1.25;        // some stretches of film are heavier than others
constexpr double kToSpare = 2;          // streams

// Ends a viewer's last stint, and begins the next as a copy of it.
Stint& split(std::vector<Stint>& stints, Seconds t) {
  if (t <= stints.back().from) return stints.back();
  Stint next = stints.back();
  stints.back().until = next.from = t;
  return stints.emplace_back(std::move(next));
}

void add_stretch(const Session& session, const Stretch& stretch, std::vector<Stint>& stints) {
  const bool paused = stretch.mode == Stretch::Mode::kPause;
  split(stints, stretch.from).kind = paused ? Stint::Kind::kPause : Stint::Kind::kUnsteady;
  if (stretch.mode != Stretch::Mode::kPlay || !can_be_served(session.open)) return;
  for (const Line& line : stretch.picture) {
    const auto* run = std::get_if<Frames>(&line.event);
    if (run == nullptr) {
      if (stints.back().kind == Stint::Kind::kPlay) {
        split(stints, line.t).kind = Stint::Kind::kUnsteady;
      }
    } else if (stints.back().kind != Stint::Kind::kPlay) {
      Stint& steady = stretch.from + kSettling > line.t ? stints.back() : split(stints, line.t);
      steady.kind = Stint::Kind::kPlay;
      steady.phase = session.timeline.time_of(run->first) - line.t;
    }
  }
}

// The streams that one hop may send for these stints in the window that begins then.
double allowance(const std::vector<const Stint*>& stints, Seconds window, bool on_plant) {
  double streams = 0;
  std::vector<const Stint*> settled;
  for (const Stint* stint : stints) {
    if (stint->kind == Stint::Kind::kUnsteady || stint->from + kTimeToMerge > window) {
      streams += kForTheUnsteady * to_streams(stint->rate);
    } else if (stint->kind == Stint::Kind::kPlay) {
      settled.push_back(stint);
    }
  }
  std::ranges::sort(settled, std::greater(),
                    [](const Stint* one) { return std::tie(one->title, one->phase); });
  const Stint* leader = nullptr;
  int company = 0;
  for (const Stint* stint : settled) {
    const Seconds reach = on_plant ? stint->reach : kTogether;
    if (reach == 0) {
      streams += to_streams(stint->rate);
      continue;
    }
    if (leader == nullptr || leader->title != stint->title ||
        leader->phase - stint->phase > reach) {
      leader = stint;
      company = 0;
    }
    if (++company <= kForACompany) streams += to_streams(stint->rate);
  }
  return kMargin * streams + kToSpare;
}

// A node that is dead has settled its viewers elsewhere. Any other fault may go on moving them.
bool is_troubled(Seconds window, const std::vector<Outage>& outages) {
  const auto overlaps = [&](Seconds from, Seconds until) {
    return window + kWindow > from && window < until + kTimeToRegroup;
  };
  return std::ranges::any_of(outages, [&](const Outage& outage) {
    if (outage.target.role == Role::kStore) return false;
    return outage.kind == name_of(FaultKind::kKill)
               ? overlaps(outage.from, outage.from) || overlaps(outage.until, outage.until)
               : overlaps(outage.from, outage.until);
  });
}

double film_sent(const Evidence& evidence, NodeName node, int window) {
  double sum = 0;
  for (int second = window; second < window + kWindow; ++second) {
    if (const Reading* reading = evidence.reading(node, second)) sum += reading->film;
  }
  return sum / kWindow;
}

// In streams: what servers say that they sent for keeping, beyond what the access nodes gained.
double filled_in_vain(const Evidence& evidence, int window) {
  Seconds film = 0;
  for (const NodeName& node : evidence.nodes) {
    Seconds held = 0;
    for (int second = window - 1; second < window + kWindow; ++second) {
      const Reading* reading = evidence.reading(node, second);
      if (reading == nullptr) continue;
      const Seconds gained = std::max(0.0, reading->buffer - std::exchange(held, reading->buffer));
      if (second >= window) film += reading->filling - gained - reading->flash_written;
    }
  }
  return std::max(0.0, film) / kWindow;
}

}  // namespace

std::vector<Stint> stints_of(const Session& session, const Facts& facts) {
  if (!session.admitted) return {};
  const ClusterSpec& cluster = facts.cluster;
  const Rate rate = facts.rate_of(session.open.title);
  const Seconds memory =
      session.box ? session.box->memory.value_or(cluster.box_buffer) : cluster.box_buffer;
  const Seconds reach =
      std::clamp((from_stream_seconds(memory) / rate - kBoxKeepsForItself) / 2, 0.0, kTogether);
  const double line = session.open.line_streams.value_or(line::kUsualLineStreams);
  const bool can_merge = session.open.multicast && line >= kLineToMerge * to_streams(rate);
  std::vector<Stint> whole{{.from = session.admitted_at(),
                            .until = session.ended_at,
                            .title = session.open.title,
                            .reach = can_merge ? reach : 0,
                            .rate = rate,
                            .service_group = session.open.service_group}};
  for (const Stretch& stretch : session.stretches) add_stretch(session, stretch, whole);

  std::vector<Stint> stints;
  auto residence = session.residences.begin();
  for (const Stint& stint : whole) {
    stints.emplace_back(stint).node = residence->node;
    while (residence + 1 != session.residences.end() && residence[1].from < stint.until) {
      ++residence;
      split(stints, residence->from).node = residence->node;
    }
  }
  return stints;
}

void check_sharing(const Evidence& evidence, const Facts& facts, Verdict& verdict) {
  verdict.mark_checked(Promise::kSharing);
  const std::vector<Outage> outages = outages_of(evidence.faults);
  std::map<std::string, int> in_a_row;
  for (int window = 0; window + kWindow <= facts.duration; window += kWindow) {
    if (is_troubled(window, outages)) {
      in_a_row.clear();
      continue;
    }
    const auto hold = [&](const std::string& who, double sent, double allowed) {
      int& windows = in_a_row[who];
      windows = sent > allowed ? windows + 1 : 0;
      if (windows != kWindowsInARow) return;
      verdict.add({Promise::kSharing,
                   static_cast<Seconds>(window),
                   {},
                   {},
                   fmt::format("{} still sent {:.1f} streams to viewers who need under {:.1f}", who,
                               sent, allowed)});
    };
    std::vector<const Stint*> all;
    std::map<int, std::vector<const Stint*>> by_node;
    for (const Stint& stint : evidence.stints) {
      if (stint.from >= window + kWindow || stint.until <= window) continue;
      all.push_back(&stint);
      by_node[stint.node].push_back(&stint);
    }
    double from_servers = filled_in_vain(evidence, window);
    for (const NodeName& node : evidence.nodes) {
      const double sent = film_sent(evidence, node, window);
      if (node.role == Role::kServer) from_servers += sent;
      if (node.role == Role::kAccess) {
        hold(node.to_string(), sent, allowance(by_node[node.index], window, true));
      }
    }
    hold("the servers", from_servers, allowance(all, window, false));
  }
}

}  // namespace kvod::lab
