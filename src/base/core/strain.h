#pragma once

namespace kvod {

// How hard a process has worked since the last reading. Each is a share, from 0 to 1.
struct Strain {
  double running = 0;     // of the time, by its busiest thread; or of its cores, if that is more
  double waiting = 0;     // what waits for a processor add to that
  double cores_used = 0;  // of its cores, by its whole cluster

  double with_waits() const { return running + waiting; }
};

}  // namespace kvod
