#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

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
  };

  Test test = Test::kUnlessExcused;
  Violation violation;  // its time is when this began
  Seconds until = 0;
  std::string title;
  std::vector<int> nodes;  // that the viewer was on from shortly before, the latest last
};

struct Admission {
  Seconds t = 0;
  history::ViewerNumber viewer = 0;
  int node = 0;
  std::string title;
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

  void merge(const Evidence& other);
};

// `also` is shown each viewer's sessions.
Evidence examine(const history::Recording& recording, const std::optional<history::Facts>& facts,
                 const std::function<void(std::span<const history::Session>)>& also = {});

Verdict judge(const Evidence& evidence, const std::optional<history::Facts>& facts);

}  // namespace kvod::lab
