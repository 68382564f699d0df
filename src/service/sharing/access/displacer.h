#pragma once

#include "service/sharing/access/regroup_agenda.h"
#include "service/sharing/access/request_queue.h"

namespace kvod::sharing {

// Takes back what has been leased, when a stream has broken or the node has less than it had.
class Displacer {
 public:
  Displacer(Plant& plant, Feeds& feeds, Starter& starter, RequestQueue& requests,
            RegroupAgenda& agenda)
      : plant_(plant), feeds_(feeds), starter_(starter), requests_(requests), agenda_(agenda) {}

  // Takes all of the viewer's leases. It then asks for what it had, as a guest would.
  void displace(Viewer& viewer, Time now, BlockIndex unsent_from = kLastBlock);
  // Displaces the viewers whose feeds have been broken for too long.
  void restart_the_stalled(Film& film, Time now);

  bool leases_fit() const { return plant_.budget().free_for(Priority::kFailover) >= Rate{}; }
  // Displaces viewers until the leases fit.
  void shed_viewers(std::span<Film* const> films, Time now);
  // Displaces the readers of feeds that come to `excess`, and returns their titles. The feeds are
  // given up when those are regrouped.
  std::vector<Film*> shed_feeds(std::span<Film* const> films, Rate excess, Time now);
  // Undoes the merges that cost most, and gives up what their titles keep.
  void shed_film(std::vector<Film*> films, ByteCount excess, Time now);

 private:
  Plant& plant_;
  Feeds& feeds_;
  Starter& starter_;
  RequestQueue& requests_;
  RegroupAgenda& agenda_;
};

}  // namespace kvod::sharing
