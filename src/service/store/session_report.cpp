#include "service/store/session_report.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {

void SessionReport::merge(const SessionReport& other) {
  // A node that the box has left takes it for lost, and the next one knows better.
  const bool newer = std::tie(other.moves, other.age, other.end) > std::tie(moves, age, end);
  if (!is_final() && (newer || other.is_final())) end = other.end;
  if (title.empty()) title = other.title;
  name = other.name;
  screen = other.screen;
  screens = other.screens;
  moves = std::max(moves, other.moves);
  age = std::max(age, other.age);
  watched = std::max(watched, other.watched);
  stalls = std::max(stalls, other.stalls);
  gap_frames = std::max(gap_frames, other.gap_frames);
}

}  // namespace kvod::store
