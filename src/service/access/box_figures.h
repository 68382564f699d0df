#pragma once

#include <cstdint>
#include <map>

namespace kvod::access {

// What viewers have suffered, by their boxes' word.
struct Harm {
  std::uint64_t stalls = 0;
  std::uint64_t gap_frames = 0;
  std::uint64_t line_failures = 0;  // a box gave its line a rest, as it loses too much
};

// What a node knows of the boxes that talk to it.
struct BoxFigures {
  Harm harm;                          // since the node started
  std::size_t guests = 0;             // whose home is another node
  std::size_t without_multicast = 0;  // that do not hear its beacon
  std::size_t long_without_multicast = 0;
  std::size_t without_picture = 0;  // that should have one
  // By their version of the wire: those with sessions, and those that were rejected of late.
  std::map<int, std::size_t> by_version;
};

}  // namespace kvod::access
