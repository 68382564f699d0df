#include <algorithm>

#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {
namespace {

using namespace history;

// Whether the box lost power during an admitted session, and has had none since.
bool rebooted(const Session& session, std::span<const Session> earlier) {
  const auto last = std::find_if(earlier.rbegin(), earlier.rend(),
                                 [](const Session& one) { return one.admitted.has_value(); });
  return last != earlier.rend() && last->closed == Close::Reason::kReboot &&
         last->open.title == session.open.title;
}

void check_request(const Request& request, Findings& findings) {
  const Command& command = request.command;
  const Seconds waited = request.settled_at - request.t;
  const auto name = [&] {
    return fmt::format("{} {}", kCommandKinds[raw(command.kind)], command.id);
  };
  if (request.fate == Request::Fate::kUnanswered) {
    findings.broken(Promise::kRefusal, request.t, command.frame, name() + " never took effect");
  } else if (command.kind == Command::Kind::kPause && waited > kSlack) {
    findings.broken(Promise::kRefusal, request.t, command.frame,
                    fmt::format("{} waited {:.3f} s", name(), waited));
  } else if (waited > kIdleRoomLimit) {
    const auto suspect = [&](Suspicion::Test test) {
      findings.suspect(test, Promise::kRefusal, request.t, request.settled_at, command.frame,
                       fmt::format("{} waited {:.3f} s", name(), waited));
    };
    suspect(Suspicion::Test::kIfRoomWasFree);
    if (waited > kQueueLimit) suspect(Suspicion::Test::kIfNewcomerAdmitted);
    if (waited > kLongestWait) suspect(Suspicion::Test::kUnlessFull);
  }
}

// A box that reports a stall is going on as well as it can; one that just stops is not.
void check_picture_goes_on(const Session& session, const Stretch& stretch, Findings& findings) {
  const std::vector<Beat> beats = schedule_of(session, stretch);
  if (beats.empty()) return;
  const Beat& end = beats.back();
  if (end.kind != Beat::Kind::kEnd || end.after_gap || end.late() - end.stalled <= kSlack) return;
  const auto waiting = std::ranges::find_if(session.requests, [&](const Request& request) {
    return request.t < end.at && request.settled_at >= end.at;
  });
  if (waiting == session.requests.end()) return;
  findings.broken(Promise::kRefusal, end.due, end.frame,
                  fmt::format("the picture stopped for {:.3f} s while command {} waited",
                              end.late(), waiting->command.id));
}

}  // namespace

void check_refusal(const Session& session, std::span<const Session> earlier, Findings& findings) {
  if (session.open.lies) return;
  if (session.refused && (session.admitted || rebooted(session, earlier))) {
    findings.broken(Promise::kRefusal, session.ended_at, {},
                    "an admitted viewer was refused: " + session.refused->reason);
  } else if (session.refused && session.refused->reason == "the service is full") {
    findings.suspect(Suspicion::Test::kIfFarFromFull, Promise::kRefusal, session.opened_at,
                     session.ended_at, {}, "a newcomer was told that the service is full");
  } else if (session.refused && session.refused->reason == "the service is busy" &&
             !session.refused->at_door) {
    findings.suspect(Suspicion::Test::kIfTimeWasFree, Promise::kRefusal, session.opened_at,
                     session.ended_at, {}, "a newcomer was told that the service is busy");
  } else if (session.refused && session.open.frame &&
             !session.refused->reason.starts_with("the service is")) {
    findings.suspect(Suspicion::Test::kIfOnFlash, Promise::kRefusal, session.opened_at,
                     session.ended_at, {}, "a newcomer was refused: " + session.refused->reason);
  }
  for (const Request& request : session.requests) check_request(request, findings);
  for (const Stretch& stretch : session.stretches) {
    check_picture_goes_on(session, stretch, findings);
  }
}

}  // namespace kvod::lab
