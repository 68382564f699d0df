#pragma once

#include "service/sharing/access/keeper.h"
#include "service/sharing/access/merge_tally.h"
#include "service/sharing/access/plant.h"
#include "service/sharing/access/work.h"

namespace kvod::sharing {

// Works out afresh who follows whom in one title, at both hops, and moves towards that. It makes
// before it breaks: no feed or stream is given up until what replaces it has been leased, and what
// does not fit is not done.
class Regrouper {
 public:
  Regrouper(Plant& plant, Servers& servers, Feeds& feeds, Keeper& keeper, BufferPrice& price,
            MemoryCalendar& memory, Work& work)
      : plant_(plant),
        servers_(servers),
        feeds_(feeds),
        keeper_(keeper),
        price_(price),
        memory_(memory),
        work_(work) {}

  // Returns when it must be done again, if it has left something undone.
  Time regroup(Film& film, Time now);

  // How a viewer with this picture would choose its sources now.
  Reader reader_of(const Viewer& viewer, Phase picture, BlockSet lacking, Time now) const;
  // How far beyond its box's room a viewer of this film may be asked to follow.
  Seconds furthest(const Film& film) const;

  MergeTally& merges() { return merges_; }

 private:
  void supply_players(Pass& pass);
  static Supply share(Pass& pass, const Passenger& ahead, Viewer& viewer);
  Supply supply_of(Pass& pass, Viewer& viewer);
  void supply_others(Pass& pass);
  bool route(Pass& pass, bool urgent);
  void keep_routes(Pass& pass);

  Plant& plant_;
  Servers& servers_;
  Feeds& feeds_;
  Keeper& keeper_;
  BufferPrice& price_;
  MemoryCalendar& memory_;
  Work& work_;
  MergeTally merges_;
};

// The film that a request to play lacks, and the phase of its picture if it were granted now.
std::pair<Phase, BlockSet> start_of(const Viewer& viewer, Time now);

}  // namespace kvod::sharing
