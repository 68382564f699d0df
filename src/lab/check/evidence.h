#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "lab/check/sharing.h"
#include "lab/check/verdict.h"
#include "lab/history/facts.h"
#include "lab/history/reader.h"
#include "lab/history/session.h"

// Checking has two steps. Each history file is examined alone, which settles most promises and
// leaves a little evidence. All the evidence is then judged together with the faults.
namespace kvod::lab {

// Something that breaks a promise or not, depending on what was going on elsewhere.
struct Suspicion {
  enum class Test : std::uint8_t {
    kUnlessExcused,      // by a recent failure, or by having no path to the film
    kIfFailureOutlasts,  // if it covers the moment 5 s after a failure that had a way round
    kIfAfterFailure,
    kIfNewcomerAdmitted,  // to the capacity that was waited for
    kIfRoomWasFree,
    kUnlessFull,  // for most of the time
    kIfFarFromFull,
    kIfTimeWasFree,  // and it was far from full
    kIfOnFlash,      // of a hub that was cut off
  };

  Test test = Test::kUnlessExcused;
  Violation violation;  // its time is when this began
  Seconds until = 0;
  std::string title;
  std::vector<int> nodes;  // that the viewer was on from shortly before, the latest last
  std::optional<std::uint64_t> title_id;
  Seconds last_effect = 0;  // before it began, or the admission
  std::optional<int> service_group;
};

struct Admission {
  Seconds t = 0;
  history::ViewerNumber viewer = 0;
  int node = 0;
  std::string title;
  std::optional<int> service_group;
};

// A claim on a hub, or on the servers.
struct Stay {
  Seconds from = 0;
  Seconds until = 0;
  int node = 0;
  double streams = 0;
  std::optional<int> service_group;
};

// What a node did in one second.
struct Reading {
  double film = 0;  // in streams, for viewers: no parity, repair or filling
  std::optional<double> room;
  std::optional<std::vector<std::uint64_t>> titles;
  double sent = 0;     // in streams, of any kind
  double filling = 0;  // in streams, by a server's own word
  Seconds buffer = 0;
  Seconds flash_written = 0;
  // The share of the second that its busiest thread ran, or that it filled its cores, if greater.
  double strain = 0;
  bool lacks_time = false;  // by its own word
};

struct Evidence {
  Verdict verdict;  // so far
  std::vector<Suspicion> suspicions;
  std::vector<Admission> newcomers;
  std::vector<history::Fault> faults;
  std::set<NodeName> nodes;                   // all that any line names
  std::set<std::pair<int, int>> nearly_full;  // an access node, and a second
  std::uint64_t viewers = 0;
  std::optional<Seconds> last_frame_at;
  std::map<NodeName, std::map<int, Reading>> readings;  // by second
  std::vector<Stint> stints;
  std::vector<Stay> stays;  // of sessions, as if each shared nothing and its line were lossy
  // For which a server keeps more than it sends: scans, and any pauses that are not in the stints.
  std::vector<Stay> standstills;
  std::vector<Stay> visits;  // of sessions, from the admission to the end, at their titles' rates

  const Reading* reading(NodeName node, int second) const;
  void note(const history::Usage& usage);
  void merge(const Evidence& other);
};

// `also` is shown each viewer's sessions.
Evidence examine(const history::Recording& recording, const std::optional<history::Facts>& facts,
                 const std::function<void(std::span<const history::Session>)>& also = {});

// Adds the suspicions that stand to the verdict.
void weigh(const Evidence& evidence, const std::optional<history::Facts>& facts, Verdict& verdict);
Verdict judge(const Evidence& evidence, const std::optional<history::Facts>& facts);

}  // namespace kvod::lab
