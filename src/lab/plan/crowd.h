#pragma once

#include <absl/container/btree_set.h>

#include <queue>

#include "lab/audience/script.h"
#include "lab/plan/box_contents.h"
#include "lab/plan/docket.h"
#include "lab/plan/nodes.h"
#include "lab/scenario/service_group_map.h"

namespace kvod::lab::plan {

inline constexpr Seconds kForever = std::numeric_limits<Seconds>::infinity();

// The audience without boxes: each viewer is a position, and the spans of film that its box holds.
class Crowd {
 public:
  Crowd(const Audience& audience, Report& report, Docket& docket);

  Seconds deadline() const { return agenda_.empty() ? kForever : agenda_.top().at; }
  void advance(Nodes& nodes);
  void sample(Seconds now);
  void finish(Nodes& nodes, Seconds now);

  void evacuate(Nodes& nodes, int node, Seconds now);
  void leave_drive(const Nodes& nodes, int node, Seconds now);
  void call_home(int node, Seconds now);

  void hear(const Answer& answer);

 private:
  // What governs a picture, from `since` on.
  struct Motion {
    sharing::Mode mode = sharing::Mode::kPause;
    Seconds position = 0;
    int speed = 0;
    Seconds since = 0;
    bool lands_live = false;
  };

  struct Viewer {
    Seat seat;
    int node = -1;  // none: it has no session
    bool newcomer = true;
    bool admitted = false;
    Seconds admitted_at = 0;
    bool going_home = false;
    std::uint32_t command = 0;
    std::uint32_t turn = 0;  // only the newest timer counts
    Motion motion;
    std::optional<Motion> wanted;
    Seconds asked_at = 0;
    bool opening = false;
    Seconds in_hand = 0;  // of the wanted position
    BoxContents box;
    std::uint32_t stay = 0;  // counts its arrivals at a node
    int known_at = -1;       // the node that knows its line, and since when
    Seconds known_since = 0;
    std::optional<ServerId> scan_server;
    std::optional<Seconds> scan_since;
  };

  struct Event {
    enum class Kind : std::uint8_t { kTimer, kGranted, kRefused, kCrowdedOut, kGoHome, kKeepAlive };
    Seconds at;
    SeatIndex seat;
    Kind kind;
    int node;
    std::uint32_t number;  // the timer's turn, the command, or the stay

    bool operator>(const Event& other) const {
      return std::tie(at, seat, kind, number) >
             std::tie(other.at, other.seat, other.kind, other.number);
    }
  };

  const Title& title_of(const Viewer& viewer) const;
  ViewerId id_of(const Viewer& viewer) const;
  Seconds position_of(const Viewer& viewer, Seconds now) const;
  Seconds motion_ends_at(const Viewer& viewer) const;
  void on_timer(Nodes& nodes, Viewer& viewer, Seconds now);
  void act(Nodes& nodes, Viewer& viewer, Seconds now);
  void open(Nodes& nodes, Viewer& viewer, Seconds position, sharing::Standing standing,
            Seconds now);
  Motion play_from(const Viewer& viewer, Seconds position, Seconds now) const;
  void command(Nodes& nodes, Viewer& viewer, Motion motion, Seconds now);
  void close(Nodes& nodes, Viewer& viewer, Seconds now);
  void move(Nodes& nodes, Viewer& viewer, int node, sharing::Standing standing, Seconds now);
  void go_home(Nodes& nodes, Viewer& viewer, Seconds now);
  void stay_away(Nodes& nodes, Viewer& viewer, Seconds now);
  void plan_return(const Viewer& viewer, Seconds now);
  void on_granted(Nodes& nodes, Viewer& viewer, const Event& event);
  void on_crowded_out(Nodes& nodes, Viewer& viewer, const Event& event);
  void leave_if_shunned(const Nodes& nodes, const Viewer& viewer, Seconds now);
  void keep_alive(Nodes& nodes, Viewer& viewer, const Event& event);
  sharing::Box box_of(const Viewer& viewer, int node, Seconds now) const;
  Seconds memory_of(const Viewer& viewer) const;
  void on_refused(Viewer& viewer, const Event& event);
  void tell_open(Nodes& nodes, Viewer& viewer, int node, sharing::Standing standing,
                 const Motion& motion, Seconds now);
  void tell_close(Nodes& nodes, const Viewer& viewer, int node, Seconds now);
  void take_stock(const Nodes& nodes, Viewer& viewer, Seconds now);
  sharing::Command ask_for(Viewer& viewer, const Motion& motion);
  Seconds time_to_picture(Nodes& nodes, const Viewer& viewer, Seconds now);
  bool jumps_the_queue(const Nodes& nodes, const Viewer& newcomer, Seconds now) const;
  Docket::Party party_of(const Viewer& viewer) const;
  void set_motion(Viewer& viewer, const Motion& motion, Seconds now);
  void end_session(Nodes& nodes, Viewer& viewer, Seconds now);
  void end_wait(Viewer& viewer, Seconds until);
  void end_scan(Nodes& nodes, Viewer& viewer, Seconds now);
  int live_node(const Nodes& nodes, const Viewer& viewer, int but = -1);
  void set_timer(Viewer& viewer);

  const Audience& audience_;
  ServiceGroupMap service_groups_{audience_.scenario()};
  Report& report_;
  Docket& docket_;
  Overhead core_;
  Overhead plant_;
  Random random_;
  std::vector<Viewer> viewers_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> agenda_;
  std::size_t admitted_ = 0;
  absl::btree_set<std::pair<Seconds, const Viewer*>> waiting_;  // commands, by when they were given
};

}  // namespace kvod::lab::plan
