#pragma once

#include <string>
#include <vector>

#include "base/core/time.h"

namespace kvod {

// Something that is wrong with a node now. Each part lists its own whenever it is asked, so nothing
// has to be cleared. They reach the log, the metrics and `kvod status`.
struct Trouble {
  enum class Grade : bool {
    kNotice,  // the node works as designed, as when it is full
    kFault,   // `kvod status` fails
  };

  std::string kind;      // one of a few fixed words, such as "disk_full": a label of the metric
  std::string sentence;  // what is wrong, with its cause, for an operator
  Grade grade = Grade::kFault;
};

using Troubles = std::vector<Trouble>;

inline Troubles joined(std::initializer_list<Troubles> lists) {
  Troubles all;
  for (const Troubles& list : lists) all.insert(all.end(), list.begin(), list.end());
  return all;
}

// A trouble that shows only in single events, such as a refusal, lasts so long after the latest.
inline constexpr Duration kTroubleLingers = std::chrono::seconds(10);

}  // namespace kvod
