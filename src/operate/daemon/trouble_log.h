#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "base/core/trouble.h"

namespace kvod {
void to_json(nlohmann::json& json, const Trouble& trouble);
}

namespace kvod::daemon {

// Logs each kind of trouble when it begins and when it ends, and once a minute in between.
class TroubleLog {
 public:
  void note(Time now, const Troubles& troubles);

 private:
  std::map<std::string, Time> logged_;  // by kind
};

}  // namespace kvod::daemon
