#include "lab/plan/docket.h"

#include "lab/check/demand.h"
#include "lab/check/findings.h"

namespace kvod::lab::plan {

void Docket::watched(const Party& party, bool hears_groups, Seconds from, Seconds until) {
  evidence_.stays.push_back(
      stay_of(from, until, party.node, party.title.rate, hears_groups, false));
  evidence_.stays.back().service_group = party.service_group;
}

void Docket::stood_still(Rate rate, Seconds from, Seconds until) {
  evidence_.standstills.push_back({.from = from, .until = until, .streams = to_streams(rate)});
}

void Docket::waited(const Party& party, Seconds from, Seconds until) {
  if (until - from <= kIdleRoomLimit) return;
  const std::string what = fmt::format("a command waited {:.3f} s", until - from);
  suspect(Suspicion::Test::kIfRoomWasFree, party, from, until, what);
  if (until - from > kLongestWait) suspect(Suspicion::Test::kUnlessFull, party, from, until, what);
}

void Docket::refused(const Party& party, Seconds from, Seconds until) {
  suspect(Suspicion::Test::kIfFarFromFull, party, from, until, "a newcomer was refused");
}

void Docket::suspect(Suspicion::Test test, const Party& party, Seconds from, Seconds until,
                     std::string what) {
  evidence_.suspicions.push_back(
      {.test = test,
       .violation = {Promise::kRefusal, from, party.viewer, {}, std::move(what)},
       .until = until,
       .title = party.title.name,
       .nodes = {party.node},
       .service_group = party.service_group});
}

// A long night has a million of these, which matter only if something is in doubt.
void Docket::note(const history::Usage& usage) {
  if (!evidence_.suspicions.empty()) evidence_.note(usage);
}

void Docket::judge(const history::Facts& facts, std::vector<history::Fault> faults,
                   Verdict& verdict) {
  evidence_.faults = std::move(faults);
  weigh(evidence_, facts, verdict);
}

}  // namespace kvod::lab::plan
