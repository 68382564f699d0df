#pragma once

#include <filesystem>
#include <vector>

#include "lab/scenario/scenario.h"

namespace kvod::lab {

// A real evening's sessions, dealt into as few seats as will hold them.
struct Replay {
  struct Session {
    Seconds began = 0;
    Seconds lasted = 0;
    Seconds position = 0;
    std::uint32_t title = 0;
  };
  struct Seat {
    int home = 0;
    std::vector<Session> sessions;
  };
  struct Film {
    Seconds watched = 0;
    Seconds length = 0;
  };

  std::vector<Seat> seats;
  std::vector<Film> films;  // the most watched first
};

// Has the scenario's one audience play the sessions in a CSV file, with its own controls. The run
// then lasts as long as they do. Throws UsageError. docs/flash.md describes the columns.
void replay_sessions(Scenario& scenario, const std::filesystem::path& file);

}  // namespace kvod::lab
