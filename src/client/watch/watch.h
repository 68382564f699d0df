#pragma once

#include "client/settop/set_top.h"

namespace kvod::watch {

struct Options {
  std::string title;
  std::optional<FrameIndex> start;  // none: resume
  std::size_t audio_track = 0;
  std::string output;  // as Outlet takes it
  bool json = false;   // notices as JSON lines
  settop::SetTop::Options box;
};

// Plays until the film ends or the viewer quits. Throws Error if the session is refused.
void watch(const cluster::Cluster& cluster, const Options& options);

}  // namespace kvod::watch
