#pragma once

#include <absl/container/node_hash_map.h>

#include "service/sharing/access/displacer.h"
#include "service/sharing/access/guest_queue.h"

namespace kvod::sharing {

// Owns the parts of the policy, and passes each event to the title that it concerns.
class AccessPolicy::State {
 public:
  State(AccessLimits limits, Streams& streams, AccessEffects& effects);

  void open(Time now, ViewerId id, const Title& title, Standing standing, const Box& box,
            const Command& command);
  void control(Time now, Viewer& viewer, const Command& command);
  void correct(Time now, Viewer& viewer, FrameIndex frame);
  void note_hole(Time now, Viewer& viewer, BlockRange hole);
  void describe(Time now, Viewer& viewer, const Box& box);
  void close(Time now, Viewer& viewer);

  void stood_still(Duration pause);
  void set_limits(Time now, const AccessLimits& limits);
  void fit_intake(Time now, Rate link);
  void set_hears_groups(Time now, bool hears);
  void set_resident(Time now, TitleId title, Track track, bool resident);
  void fill(Time now, const Title& title, Track track, const BlockSet& blocks, bool in_passing);

  void server_up(Time now, ServerId server);
  void leave_server(Time now, ServerId server, Film& film);
  void on(Time now, ServerId server, const Granted& granted);
  void on(Time now, ServerId server, const Denied& denied);
  void on(Time now, ServerId server, const StreamNews& news);
  void on(Time now, ServerId server, const Advice& advice);
  void on(Time now, ServerId server, const Load& load);
  void on(Time now, ServerId server, const Occupancy& peer);
  void on(Time now, ServerId server, const ServiceGroupReport& report);

  void begin(Time now);
  void finish(Time now);
  void advance(Time now);
  Time deadline() const;

 private:
  friend class AccessPolicy;

  Viewer* find(ViewerId id);
  Film* find(TitleId id);
  Film& film_of(const Title& title);
  std::vector<Film*> films();  // in an order that replays
  void changed(Film& film, Time now) { agenda_.note(film, RegroupAgenda::Cause::kChange, now); }
  Rate passing() const;  // through the synch buffer
  bool puts_off_regrouping(Time now) const;
  void regroup(Film& film, Time now);
  void lose(Film& film, const Feed& feed, Time now);
  bool rides_on(Time now, Viewer& viewer, const Command& command);
  void disbelieve(Time now, Viewer& viewer);
  void reserve_afresh(Viewer& viewer);

  AccessLimits limits_;
  AccessEffects& effects_;
  Work work_;
  Plant plant_;
  SharedStarts shared_starts_;
  Servers servers_;
  Feeds feeds_;
  MemoryCalendar memory_;
  BufferPrice price_;
  Keeper keeper_;
  Regrouper regrouper_;
  Starter starter_;
  RequestQueue requests_;
  GuestQueue guests_;
  RegroupAgenda agenda_;
  Displacer displacer_;
  absl::node_hash_map<TitleId, Film> films_;
  absl::node_hash_map<ViewerId, Viewer> viewers_;
  absl::flat_hash_map<TitleId, std::array<bool, 2>> resident_;
};

}  // namespace kvod::sharing
