#include "service/store/session_report.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {
namespace {

constexpr std::size_t kMostStays = 16;

// The earliest two become one when there are too many, under the later date.
void merge_stays(std::map<Date, std::chrono::milliseconds>& stays,
                 const std::map<Date, std::chrono::milliseconds>& others) {
  for (const auto& [arrived, sent] : others) {
    if (stays.size() == kMostStays && arrived < stays.begin()->first) continue;
    stays[arrived] = std::max(stays[arrived], sent);
    if (stays.size() <= kMostStays) continue;
    const std::chrono::milliseconds earliest = stays.extract(stays.begin()).mapped();
    stays.begin()->second += earliest;
  }
}

}  // namespace

std::chrono::milliseconds SessionReport::sent() const {
  std::chrono::milliseconds counted{};
  for (const auto& [arrived, sent] : sent_by_stay) counted += sent;
  return std::max(counted, received);
}

void SessionReport::merge(const SessionReport& other) {
  // A node that the box has left takes it for lost, and the next one knows better.
  const bool newer = std::tie(other.moves, other.age, other.end) > std::tie(moves, age, end);
  if (!is_final() && (newer || other.is_final())) end = other.end;
  if (title.empty()) title = other.title;
  if (film_id.empty()) film_id = other.film_id;
  if (hub.empty()) hub = other.hub;
  name = other.name;
  screen = other.screen;
  screens = other.screens;
  moves = std::max(moves, other.moves);
  age = std::max(age, other.age);
  watched = std::max(watched, other.watched);
  stalls = std::max(stalls, other.stalls);
  gap_frames = std::max(gap_frames, other.gap_frames);
  missing = std::max(missing, other.missing);
  received = std::max(received, other.received);
  merge_stays(sent_by_stay, other.sent_by_stay);
}

}  // namespace kvod::store
