#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/check/verdict.h"
#include "lab/history/facts.h"
#include "lab/history/session.h"

// Viewers who sit together must not stay apart. The history says where each viewer was, and so how
// many streams they can need; no node may go on sending many more. Nothing here trusts a node's own
// account of who shares with whom.
namespace kvod::lab {

// A time in which a viewer stayed on one node and did one thing.
struct Stint {
  enum class Kind : std::uint8_t { kPlay, kPause, kUnsteady };

  Kind kind = Kind::kUnsteady;
  Seconds from = 0;
  Seconds until = 0;
  int node = 0;
  std::string title;
  Seconds phase = 0;       // the film's position less the clock
  Seconds reach = 0;       // how far behind another it may be and still be together on the plant
  Rate rate = kOneStream;  // of the title
  std::optional<int> service_group;
};

std::vector<Stint> stints_of(const history::Session& session, const history::Facts& facts);

struct Evidence;
void check_sharing(const Evidence& evidence, const history::Facts& facts, Verdict& verdict);

}  // namespace kvod::lab
