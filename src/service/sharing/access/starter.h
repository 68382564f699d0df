#pragma once

#include "service/sharing/access/regrouper.h"
#include "service/sharing/access/shared_starts.h"

namespace kvod::sharing {

// Tries to grant one request. It leases all that the request needs while the old streams go on, and
// then switches in one step.
class Starter {
 public:
  enum class Outcome : std::uint8_t {
    kGranted,
    kAsking,     // a server has yet to answer
    kSharing,    // a shared start is bringing its lead
    kNoRoom,     // on the plant
    kNoStart,    // the plant has room, once those who have just started have their leads
    kNotYet,     // it has room, but takes no more of the hub's until its peers have heard
    kNoServer,   // and none was asked
    kGroupFull,  // these three are like kNoRoom and kNoStart, but only the viewer's service group
                 // waits
    kGroupBusy,  // others are ahead of it for the room there
    kNoStartInGroup,
  };
  struct Terms {
    bool may_take = true;  // nobody with a better claim waits for the plant
    bool may_order = true;
    bool may_start = true;  // or one does, but for lasting room, which a start does not take
    double scale = 1;       // there must be room for so many times what it takes; see TrunkReserve
    bool is_first_in_group = true;   // nobody with a better claim waits for its service group
    bool may_start_in_group = true;  // or one does, but for lasting room
  };

  Starter(Plant& plant, SharedStarts& shared_starts, Servers& servers, Feeds& feeds, Keeper& keeper,
          const BufferPrice& price, const Regrouper& regrouper, const Work& work)
      : plant_(plant),
        shared_starts_(shared_starts),
        servers_(servers),
        feeds_(feeds),
        keeper_(keeper),
        price_(price),
        regrouper_(regrouper),
        work_(work) {}

  static Priority priority_at_servers(const Viewer& viewer);
  Outcome attempt(Viewer& viewer, Terms terms, Time now);
  // Gives up the viewer's rides and its lease for repair, and keeps its place.
  void stop(Viewer& viewer, Time now);
  // The only way in which a viewer's mode or picture may change.
  void set_course(Viewer& viewer, Mode mode, Phase picture, Time now);

 private:
  class Trial;

  Outcome play(Viewer& viewer, Terms terms, Time now);
  Outcome stand(Viewer& viewer, Terms terms, Time now);
  void conclude(Viewer& viewer, Mode mode, Phase picture, Time now);

  Plant& plant_;
  SharedStarts& shared_starts_;
  Servers& servers_;
  Feeds& feeds_;
  Keeper& keeper_;
  const BufferPrice& price_;
  const Regrouper& regrouper_;
  const Work& work_;
};

}  // namespace kvod::sharing
