// What the crowd does with the nodes' answers, and when a node fails or returns.
#include <algorithm>
#include <cmath>

#include "client/box/timing.h"
#include "lab/plan/crowd.h"

namespace kvod::lab::plan {
namespace {

using sharing::Mode;
using sharing::Standing;

constexpr Seconds kForecastMargin = 0.02;
constexpr Seconds kReadTime = 0.003;     // for a server to read and send a block
constexpr Seconds kLongestFairWait = 5;  // a newcomer admitted past this counts as a refusal
constexpr double kNearlyFull = 0.9;
constexpr Seconds kScanPrefetch = 0.6;  // pictures fetched and never shown

}  // namespace

void Crowd::on_granted(Nodes& nodes, Viewer& viewer, const Event& event) {
  const Seconds now = event.at;
  if (event.number != viewer.command || !nodes.is_up({Role::kAccess, event.node})) return;
  if (viewer.going_home && event.node != viewer.node) {
    tell_close(nodes, viewer, viewer.node, now);
    viewer.going_home = false;
    viewer.node = event.node;
    report_.tally.moves += std::uint64_t{report_.tally.measures(now)};
  }
  if (event.node != viewer.node) return;
  end_scan(nodes, viewer, now);
  if (viewer.wanted) {
    set_motion(viewer, *viewer.wanted, now);
    // One exchange with a server takes up to a turn here, but only a round trip on the wire.
    const bool prompt = now - viewer.asked_at <= Nodes::kTurn;
    const Seconds granted_at =
        prompt ? viewer.asked_at + core_.message_time(random_) + core_.message_time(random_) : now;
    end_wait(viewer, granted_at + time_to_picture(nodes, viewer, now));
    if (viewer.motion.mode == Mode::kPlay) {
      const Timeline& timeline = title_of(viewer).timeline;
      viewer.box.play_from(timeline.block_of(timeline.frame_at(viewer.motion.position)));
    }
  }
  if (viewer.motion.mode == Mode::kScan) {
    viewer.scan_server = nodes.access(viewer.node).feed_of(id_of(viewer)).server;
    viewer.scan_since = now;
  }
  leave_if_shunned(nodes, viewer, now);
  if (viewer.admitted) return;

  viewer.admitted = true;
  viewer.admitted_at = now;
  ++admitted_;
  viewer.seat.admitted(now);
  if (viewer.newcomer && jumps_the_queue(nodes, viewer, now)) {
    report_.verdict.add({.promise = Promise::kRefusal,
                         .t = now,
                         .viewer = viewer.seat.visit().viewer,
                         .what = "admitted while another viewer's command was kept waiting"});
  }
}

// Whether a command has long been waiting for the newcomer's servers, or for its nearly full node.
bool Crowd::jumps_the_queue(const Nodes& nodes, const Viewer& newcomer, Seconds now) const {
  const double reserved =
      to_streams(nodes.access(newcomer.node).figures(to_time(now)).reserved_streams);
  const bool node_full = reserved > kNearlyFull * audience_.scenario().cluster.access_streams;
  return std::any_of(waiting_.begin(), waiting_.lower_bound({now - kLongestFairWait, nullptr}),
                     [&](const auto& command) {
                       const Viewer& other = *command.second;
                       const std::optional<int> group = other.seat.spec().service_group;
                       if (group && group != newcomer.seat.spec().service_group) return false;
                       return (node_full && other.node == newcomer.node) ||
                              nodes.share_a_server(title_of(other).id, title_of(newcomer).id);
                     });
}

void Crowd::on_refused(Viewer& viewer, const Event& event) {
  if (viewer.going_home) {
    viewer.going_home = false;
    return plan_return(viewer, event.at);
  }
  if (event.node != viewer.node) return;
  if (viewer.admitted || !viewer.newcomer) {
    report_.verdict.add({.promise = Promise::kRefusal,
                         .t = event.at,
                         .viewer = viewer.seat.visit().viewer,
                         .what = "an admitted viewer was refused"});
    return;
  }
  report_.tally.sessions_refused += std::uint64_t{report_.tally.measures(event.at)};
  docket_.refused(party_of(viewer), viewer.asked_at, event.at);
  viewer.wanted.reset();
  viewer.node = -1;
  viewer.seat.refused(event.at);
}

void Crowd::on_crowded_out(Nodes& nodes, Viewer& viewer, const Event& event) {
  if (event.node != viewer.node) return;
  const int refuge = live_node(nodes, viewer, event.node);
  if (refuge == event.node) return;
  stay_away(nodes, viewer, event.at);
  take_stock(nodes, viewer, event.at);
  end_scan(nodes, viewer, event.at);
  tell_close(nodes, viewer, event.node, event.at);
  viewer.node = refuge;
  report_.tally.moves += std::uint64_t{report_.tally.measures(event.at)};
  move(nodes, viewer, refuge, viewer.admitted ? Standing::kAdmitted : Standing::kRebooted,
       event.at);
  plan_return(viewer, event.at);
}

// All of the path that policy does not see: the command's way up, and the first film's way down.
Seconds Crowd::time_to_picture(Nodes& nodes, const Viewer& viewer, Seconds now) {
  const auto round_trip = [&] {
    return plant_.message_time(random_) + plant_.message_time(random_);
  };
  // A new box proves its address and looks its title up first.
  const Seconds greeting = viewer.opening ? round_trip() + round_trip() : 0;
  const Seconds block = title_of(viewer).timeline.block_length();
  const Rate rate = title_of(viewer).rate;
  const auto from_server = [&](double share_of_block) {
    const double share = share_of_block * to_streams(rate);
    return kReadTime + core_.block_time(random_, share) + plant_.block_time(random_, share);
  };
  if (viewer.motion.mode == Mode::kScan) {
    return round_trip() + plant_.message_time(random_) + core_.message_time(random_) +
           from_server(plant_.scan_streams() / 2);
  }
  if (viewer.in_hand > 0) return greeting + round_trip();

  // A node counts time in nanoseconds, so even an answer at once may bear a later time.
  constexpr Seconds kRounding = 1e-6;
  const bool asked_a_server = now > viewer.asked_at + kRounding;
  const Seconds lead = to_stream_seconds(bytes_in(sharing::kLead, rate));
  Seconds queued = nodes.queue_burst({Role::kAccess, viewer.node}, lead, now);
  if (const auto feed = nodes.access(viewer.node).feed_of(id_of(viewer));
      asked_a_server && feed.server) {
    const NodeName server{Role::kServer, static_cast<int>(raw(*feed.server))};
    queued = std::max(queued, nodes.queue_burst(server, lead, now));
  }
  // However little is spare, a lease brings the first blocks at normal speed.
  queued = std::min(queued, 2 * block);
  // The picture starts once its block is whole, and the next is forecast to come in time.
  const Seconds on_the_line =
      bytes_in(block, rate) / from_streams(viewer.seat.spec().plant.line_streams);
  const Seconds left = block - std::fmod(viewer.motion.position, block);
  const Seconds film =
      from_server(1) + on_the_line + std::max(0.0, on_the_line + kForecastMargin - left);
  return greeting + plant_.message_time(random_) + queued + film;
}

void Crowd::end_wait(Viewer& viewer, Seconds until) {
  if (!viewer.wanted) return;
  if (report_.tally.measures(viewer.asked_at)) {
    Distribution& times = viewer.opening ? report_.tally.start_ms : report_.tally.control_ms;
    times.add((until - viewer.asked_at) * 1000);
    if (viewer.wanted->lands_live) {
      const Seconds on_air = title_of(viewer).timeline.on_air(to_date(until));
      report_.tally.behind_live_ms.add((on_air - viewer.wanted->position) * 1000);
    }
  }
  if (!viewer.opening) docket_.waited(party_of(viewer), viewer.asked_at, until);
  waiting_.erase({viewer.asked_at, &viewer});
  viewer.wanted.reset();
  viewer.opening = false;
}

void Crowd::end_scan(Nodes& nodes, Viewer& viewer, Seconds now) {
  if (const auto since = std::exchange(viewer.scan_since, std::nullopt)) {
    nodes.add_scan(viewer.node, title_of(viewer).id, viewer.scan_server, *since,
                   now + kScanPrefetch);
  }
}

void Crowd::evacuate(Nodes& nodes, int node, Seconds now) {
  for (Viewer& viewer : viewers_) {
    if (viewer.node != node) continue;
    const int refuge = live_node(nodes, viewer);
    if (!nodes.is_up({Role::kAccess, refuge})) continue;
    stay_away(nodes, viewer, now);
    take_stock(nodes, viewer, now);
    end_scan(nodes, viewer, now);
    viewer.node = refuge;
    report_.tally.moves += std::uint64_t{report_.tally.measures(now)};
    move(nodes, viewer, refuge,
         viewer.admitted || !viewer.newcomer ? Standing::kAdmitted : Standing::kNewcomer, now);
  }
}

void Crowd::move(Nodes& nodes, Viewer& viewer, int node, Standing standing, Seconds now) {
  const Motion motion =
      viewer.wanted.value_or(Motion{viewer.motion.mode, position_of(viewer, now)});
  tell_open(nodes, viewer, node, standing, motion, now);
}

void Crowd::leave_drive(const Nodes& nodes, int node, Seconds now) {
  for (const Viewer& viewer : viewers_) {
    if (viewer.node == node && viewer.admitted) leave_if_shunned(nodes, viewer, now);
  }
}

void Crowd::leave_if_shunned(const Nodes& nodes, const Viewer& viewer, Seconds now) {
  if (viewer.node == viewer.seat.visit().home && nodes.shuns(viewer.node, title_of(viewer).id)) {
    hear({now, viewer.node, id_of(viewer), Answer::Kind::kCrowdedOut});
  }
}

void Crowd::call_home(int node, Seconds now) {
  for (const Viewer& viewer : viewers_) {
    if (viewer.node >= 0 && viewer.seat.visit().home == node) plan_return(viewer, now);
  }
}

void Crowd::plan_return(const Viewer& viewer, Seconds now) {
  agenda_.push({now + random_.between(box::kSoonestHome, box::kLatestHome), raw(id_of(viewer)) - 1,
                Event::Kind::kGoHome, 0, 0});
}

void Crowd::go_home(Nodes& nodes, Viewer& viewer, Seconds now) {
  const int home = viewer.seat.visit().home;
  if (viewer.node < 0 || !nodes.is_up({Role::kAccess, home}) || viewer.going_home) return;
  // Where no other node could take it, the box has waited for its own to come back.
  if (viewer.node == home) {
    if (!nodes.access(home).view(id_of(viewer), to_time(now))) {
      move(nodes, viewer, home, Standing::kAdmitted, now);
    }
    return;
  }
  if (viewer.wanted || viewer.motion.mode == Mode::kScan ||
      nodes.shuns(home, title_of(viewer).id) || !nodes.is_up({Role::kAccess, viewer.node})) {
    return plan_return(viewer, now);
  }
  take_stock(nodes, viewer, now);
  viewer.going_home = true;
  move(nodes, viewer, home, Standing::kHomecoming, now);
}

void Crowd::stay_away(Nodes& nodes, Viewer& viewer, Seconds now) {
  if (!std::exchange(viewer.going_home, false)) return;
  const int home = viewer.seat.visit().home;
  tell_close(nodes, viewer, home, now);
  plan_return(viewer, now);
}

}  // namespace kvod::lab::plan
