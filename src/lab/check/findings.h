#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <string>

#include "lab/check/evidence.h"

namespace kvod::lab {

// The limits in the promises.
inline constexpr Seconds kSilenceLimit = 2;
inline constexpr Seconds kSetbackWindow = 10;
inline constexpr Seconds kSettling = 2;  // a start builds its lead in this time
inline constexpr Seconds kFailoverLimit = 5;
inline constexpr Seconds kQueueLimit = 5;
inline constexpr Seconds kLongestWait = 20;
inline constexpr int kIdleRoomLimit = 3;  // seconds
inline constexpr double kHopelessLoss = 0.1;
// What a recorded time may be off by: under one frame of most films.
inline constexpr Seconds kSlack = 0.025;

// Whether the viewer can be promised film in time: its line is not hopeless, and its box is honest.
inline bool can_be_served(const history::Open& open) {
  return open.line_loss <= kHopelessLoss + 1e-9 && !open.lies;
}

// Where the checkers of one session put what they find.
class Findings {
 public:
  Findings(const history::Session& session, Evidence& evidence)
      : session_(session), evidence_(evidence) {}

  void broken(Promise promise, Seconds t, std::optional<FrameIndex> frame, std::string what) {
    evidence_.verdict.add({promise, t, session_.viewer, frame, std::move(what)});
  }

  void suspect(Suspicion::Test test, Promise promise, Seconds from, Seconds until,
               std::optional<FrameIndex> frame, std::string what) {
    if (!can_be_served(session_.open)) return;
    const auto next =
        std::ranges::upper_bound(session_.stretches, from, {}, &history::Stretch::from);
    evidence_.suspicions.push_back(
        {test,
         {promise, from, session_.viewer, frame, std::move(what)},
         until,
         session_.open.title,
         session_.nodes_during(from - kFailoverLimit, until),
         session_.open.title_id,
         next == session_.stretches.begin() ? from : std::prev(next)->from,
         session_.open.service_group});
  }

 private:
  const history::Session& session_;
  Evidence& evidence_;
};

}  // namespace kvod::lab
