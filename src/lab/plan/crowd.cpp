#include "lab/plan/crowd.h"

#include <algorithm>
#include <cmath>

#include "lab/audience/live.h"
#include "service/sharing/line_fit.h"

namespace kvod::lab::plan {

using sharing::Mode;
using sharing::Standing;

constexpr Seconds kKeepAliveEvery = 2;

Crowd::Crowd(const Audience& audience, Report& report, Docket& docket)
    : audience_(audience),
      report_(report),
      docket_(docket),
      core_(audience.scenario().network.core, audience.catalog().front().timeline,
            audience.scenario().stream_bytes_per_s()),
      plant_(audience.scenario().network.plant, audience.catalog().front().timeline,
             audience.scenario().stream_bytes_per_s()),
      random_(audience.scenario().seed) {
  viewers_.reserve(audience.seats());
  for (SeatIndex seat = 0; seat < audience.seats(); ++seat) {
    set_timer(viewers_.emplace_back(Viewer{Seat(audience, seat)}));
  }
}

const Title& Crowd::title_of(const Viewer& viewer) const {
  return audience_.catalog()[viewer.seat.visit().title];
}

ViewerId Crowd::id_of(const Viewer& viewer) const {
  return static_cast<ViewerId>(&viewer - viewers_.data() + 1);
}

Seconds Crowd::position_of(const Viewer& viewer, Seconds now) const {
  const Motion& motion = viewer.motion;
  const Timeline& timeline = title_of(viewer).timeline;
  const Seconds position = motion.position + motion.speed * std::max(0.0, now - motion.since);
  const FrameIndex frame = timeline.extent.clamp(
      timeline.frame_at(std::min(position, timeline.live_edge(to_date(now)))));
  return motion.mode == Mode::kScan ? timeline.start_of(timeline.block_of(frame))
                                    : timeline.time_of(frame);
}

// When the picture reaches either end of the film, or a scan the live edge.
Seconds Crowd::motion_ends_at(const Viewer& viewer) const {
  const Motion& motion = viewer.motion;
  if (!viewer.admitted || motion.speed == 0 || (motion.speed < 0 && viewer.wanted)) return kForever;
  if (const std::optional<Seconds> to_live = time_to_live_edge(
          title_of(viewer).timeline, motion.position, motion.speed, motion.since)) {
    return viewer.wanted ? kForever : motion.since + *to_live;
  }
  const Seconds end = motion.speed > 0 ? title_of(viewer).timeline.length() : 0;
  return motion.since + (end - motion.position) / motion.speed;
}

void Crowd::set_timer(Viewer& viewer) {
  const Seconds at = std::min(viewer.seat.due(), motion_ends_at(viewer));
  ++viewer.turn;
  if (at < kForever) {
    agenda_.push({at, raw(id_of(viewer)) - 1, Event::Kind::kTimer, 0, viewer.turn});
  }
}

void Crowd::hear(const Answer& answer) {
  const auto kind = answer.kind == Answer::Kind::kGranted   ? Event::Kind::kGranted
                    : answer.kind == Answer::Kind::kRefused ? Event::Kind::kRefused
                                                            : Event::Kind::kCrowdedOut;
  agenda_.push({answer.at, raw(answer.viewer) - 1, kind, answer.node, answer.command});
}

void Crowd::advance(Nodes& nodes) {
  const Event event = agenda_.top();
  const Seconds now = event.at;
  agenda_.pop();
  Viewer& viewer = viewers_[event.seat];
  switch (event.kind) {
    case Event::Kind::kTimer:
      if (event.number != viewer.turn) return;
      on_timer(nodes, viewer, now);
      break;
    case Event::Kind::kGranted:
      on_granted(nodes, viewer, event);
      break;
    case Event::Kind::kRefused:
      on_refused(viewer, event);
      break;
    case Event::Kind::kCrowdedOut:
      on_crowded_out(nodes, viewer, event);
      break;
    case Event::Kind::kKeepAlive:
      return keep_alive(nodes, viewer, event);
    case Event::Kind::kGoHome:
      go_home(nodes, viewer, now);
      break;
  }
  set_timer(viewer);
}

void Crowd::on_timer(Nodes& nodes, Viewer& viewer, Seconds now) {
  if (viewer.seat.due() < motion_ends_at(viewer)) return act(nodes, viewer, now);
  if (viewer.motion.speed < 0) return command(nodes, viewer, {Mode::kPlay, 0, 1}, now);
  const Motion& motion = viewer.motion;
  if (time_to_live_edge(title_of(viewer).timeline, motion.position, motion.speed, motion.since)) {
    return command(nodes, viewer, play_from(viewer, kForever, now), now);
  }
  close(nodes, viewer, now);
  viewer.seat.ended(now);
}

Crowd::Motion Crowd::play_from(const Viewer& viewer, Seconds position, Seconds now) const {
  const Timeline& timeline = title_of(viewer).timeline;
  const Seconds furthest = furthest_position(timeline, now);
  return {.mode = Mode::kPlay,
          .position = std::clamp(position, 0.0, furthest),
          .speed = 1,
          .lands_live = timeline.is_growing(to_date(now)) && position >= furthest};
}

void Crowd::act(Nodes& nodes, Viewer& viewer, Seconds now) {
  const Seconds here = viewer.wanted ? viewer.wanted->position : position_of(viewer, now);
  const Action action = viewer.seat.take(now);
  const auto play = [&](Seconds position) {
    command(nodes, viewer, play_from(viewer, position, now), now);
  };
  switch (action.kind) {
    case Action::Kind::kOpen:
      if (from_streams(viewer.seat.spec().plant.line_streams) <
          sharing::least_line_for(title_of(viewer).rate)) {
        report_.tally.sessions_refused += std::uint64_t{report_.tally.measures(now)};
        return viewer.seat.refused(now);
      }
      return open(nodes, viewer, action.seconds, Standing::kNewcomer, now);
    case Action::Kind::kPause:
      return command(nodes, viewer, {Mode::kPause, here, 0}, now);
    case Action::Kind::kPlay:
      return play(here);
    case Action::Kind::kScan:
      return command(nodes, viewer, {Mode::kScan, here, action.speed}, now);
    case Action::Kind::kSkip:
      return play(here + action.seconds);
    case Action::Kind::kJump:
      return play(action.seconds);
    case Action::Kind::kBookmark:
      return;
    case Action::Kind::kReboot:
      close(nodes, viewer, now);
      return open(nodes, viewer, std::max(0.0, here - random_.between(0, 10)), Standing::kRebooted,
                  now);
    case Action::Kind::kQuit:
      return close(nodes, viewer, now);
  }
}

// Its home if that will do, or else any other node of its hub that is up.
int Crowd::live_node(const Nodes& nodes, const Viewer& viewer, int but) {
  const int home = viewer.seat.visit().home;
  const auto unfit = [&](int node) { return node == but || !nodes.is_up({Role::kAccess, node}); };
  if (but < 0 && !unfit(home)) return home;
  std::vector<int> hub = nodes.hub_of(home);
  std::erase_if(hub, unfit);
  return hub.empty() ? (but < 0 ? home : but) : hub[random_.below(hub.size())];
}

Seconds Crowd::memory_of(const Viewer& viewer) const {
  return from_stream_seconds(audience_.scenario().box_buffer_of(viewer.seat.spec())) /
         title_of(viewer).rate;
}

sharing::Box Crowd::box_of(const Viewer& viewer, int node, Seconds now) const {
  const line::Impairment& line = viewer.seat.spec().plant;
  const int home = viewer.seat.visit().home;
  const std::optional<int> group = viewer.seat.spec().service_group;
  const double loss = line.loss + line.shared_loss;
  const double packets =
      (now - viewer.known_since) * plant_.packets_per_s() * to_streams(title_of(viewer).rate);
  return {.buffer = bytes_in(memory_of(viewer), title_of(viewer).rate),
          .line = from_streams(line.line_streams),
          .hears_groups = line.multicast && sharing::most_groups_on(from_streams(line.line_streams),
                                                                    title_of(viewer).rate) > 0,
          .home = node == home ? std::nullopt : std::optional(AccessId(home)),
          .repair_share = capacity::repair_share(packets * loss / (1 - loss), packets),
          .service_group = group ? &service_groups_.groups()[*group] : nullptr};
}

// A real box speaks every two seconds, but what is known of its line soon stops changing.
void Crowd::keep_alive(Nodes& nodes, Viewer& viewer, const Event& event) {
  constexpr Seconds kWellKnown = 600;
  if (event.number != viewer.stay || viewer.node < 0) return;
  nodes.tell(event.node, event.at,
             [id = id_of(viewer), box = box_of(viewer, event.node, event.at)](
                 auto& policy, Time at) { policy.describe(at, id, box); });
  const Seconds known_for = event.at - viewer.known_since;
  if (known_for > kWellKnown) return;
  agenda_.push({event.at + known_for, event.seat, event.kind, event.node, event.number});
}

void Crowd::open(Nodes& nodes, Viewer& viewer, Seconds position, Standing standing, Seconds now) {
  viewer.node = live_node(nodes, viewer);
  viewer.box = {};
  viewer.motion = {};
  viewer.wanted = play_from(viewer, position, now);
  viewer.opening = true;
  viewer.newcomer = standing == Standing::kNewcomer;
  viewer.asked_at = now;
  tell_open(nodes, viewer, viewer.node, standing, *viewer.wanted, now);
}

void Crowd::command(Nodes& nodes, Viewer& viewer, Motion motion, Seconds now) {
  stay_away(nodes, viewer, now);
  take_stock(nodes, viewer, now);
  end_wait(viewer, now);
  if (motion.mode == Mode::kPause) {
    end_scan(nodes, viewer, now);
    set_motion(viewer, motion, now);
  } else {
    viewer.wanted = motion;
    viewer.asked_at = now;
    waiting_.emplace(now, &viewer);
  }
  nodes.tell(viewer.node, now,
             [id = id_of(viewer), command = ask_for(viewer, motion)](auto& policy, Time at) {
               policy.control(at, id, command);
             });
}

void Crowd::close(Nodes& nodes, Viewer& viewer, Seconds now) {
  stay_away(nodes, viewer, now);
  end_session(nodes, viewer, now);
  tell_close(nodes, viewer, viewer.node, now);
  admitted_ -= std::size_t{std::exchange(viewer.admitted, false)};
  viewer.node = -1;
}

void Crowd::end_session(Nodes& nodes, Viewer& viewer, Seconds now) {
  end_wait(viewer, now);
  end_scan(nodes, viewer, now);
  if (!viewer.admitted) return;
  set_motion(viewer, {}, now);
  docket_.watched(party_of(viewer), viewer.seat.spec().plant.multicast, viewer.admitted_at, now);
}

void Crowd::set_motion(Viewer& viewer, const Motion& motion, Seconds now) {
  if (viewer.admitted && viewer.motion.mode != Mode::kPlay) {
    docket_.stood_still(title_of(viewer).rate, viewer.motion.since, now);
  }
  viewer.motion = motion;
  viewer.motion.since = now;
}

Docket::Party Crowd::party_of(const Viewer& viewer) const {
  return {viewer.seat.visit().viewer, viewer.node, title_of(viewer),
          viewer.seat.spec().service_group};
}

void Crowd::tell_open(Nodes& nodes, Viewer& viewer, int node, Standing standing,
                      const Motion& motion, Seconds now) {
  // A box that has rebooted takes over its session, and with it what is known of its line.
  if (std::exchange(viewer.known_at, node) != node || standing == Standing::kNewcomer) {
    viewer.known_since = now;
  }
  agenda_.push({now + kKeepAliveEvery, raw(id_of(viewer)) - 1, Event::Kind::kKeepAlive, node,
                ++viewer.stay});
  nodes.tell(node, now,
             [id = id_of(viewer), &title = title_of(viewer), box = box_of(viewer, node, now),
              standing, command = ask_for(viewer, motion)](auto& policy, Time at) {
               policy.open(at, id, title, standing, box, command);
             });
}

void Crowd::tell_close(Nodes& nodes, const Viewer& viewer, int node, Seconds now) {
  nodes.tell(node, now, [id = id_of(viewer)](auto& policy, Time at) { policy.close(at, id); });
}

sharing::Command Crowd::ask_for(Viewer& viewer, const Motion& motion) {
  const Timeline& timeline = title_of(viewer).timeline;
  const FrameIndex frame = std::min(timeline.frame_at(motion.position), timeline.extent.last());
  const BlockIndex block = timeline.block_of(frame);
  sharing::Command command{++viewer.command, motion.mode, frame,
                           viewer.box.in_hand(block, memory_of(viewer), timeline)};
  viewer.in_hand =
      std::max(0.0, timeline.start_of(command.in_hand.first_absent(block)) - motion.position);
  return command;
}

void Crowd::take_stock(const Nodes& nodes, Viewer& viewer, Seconds now) {
  if (viewer.motion.mode != Mode::kPlay) return;
  const auto view = nodes.access(viewer.node).view(id_of(viewer), to_time(now));
  if (view && view->mode == Mode::kPlay) {
    viewer.box.take_stock(*view, memory_of(viewer), title_of(viewer).timeline);
  }
}

void Crowd::sample(Seconds now) { report_.tally.viewers.add(now, static_cast<double>(admitted_)); }

void Crowd::finish(Nodes& nodes, Seconds now) {
  for (Viewer& viewer : viewers_) end_session(nodes, viewer, now);
}

}  // namespace kvod::lab::plan
