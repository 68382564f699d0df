#pragma once

#include "lab/check/evidence.h"

namespace kvod::lab::plan {

// A plan writes no history. This gathers what the checker needs of one to say whether a wait or a
// refusal was needless.
class Docket {
 public:
  // A viewer at a node.
  struct Party {
    history::ViewerNumber viewer = 0;
    int node = 0;
    const Title& title;
    std::optional<int> service_group;
  };

  void watched(const Party& party, bool hears_groups, Seconds from, Seconds until);
  void stood_still(Rate rate, Seconds from, Seconds until);
  void waited(const Party& party, Seconds from, Seconds until);
  void refused(const Party& party, Seconds from, Seconds until);
  // After all the others.
  void note(const history::Usage& usage);

  void judge(const history::Facts& facts, std::vector<history::Fault> faults, Verdict& verdict);

 private:
  void suspect(Suspicion::Test test, const Party& party, Seconds from, Seconds until,
               std::string what);

  Evidence evidence_;
};

}  // namespace kvod::lab::plan
