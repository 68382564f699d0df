#include "operate/daemon/trouble_log.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace kvod {

void to_json(nlohmann::json& json, const Trouble& trouble) {
  json = {{"kind", trouble.kind},
          {"sentence", trouble.sentence},
          {"fault", trouble.grade == Trouble::Grade::kFault}};
}

}  // namespace kvod

namespace kvod::daemon {

void TroubleLog::note(Time now, const Troubles& troubles) {
  constexpr Duration kRepeatEvery = std::chrono::minutes(1);
  std::map<std::string, Time> present;
  for (const Trouble& trouble : troubles) {
    const auto last = logged_.find(trouble.kind);
    const bool due = last == logged_.end() || now - last->second >= kRepeatEvery;
    if (due) spdlog::warn("{}: {}", trouble.kind, trouble.sentence);
    present[trouble.kind] = due ? now : last->second;
  }
  for (const auto& [kind, since] : logged_) {
    if (!present.contains(kind)) spdlog::info("{}: over", kind);
  }
  logged_ = std::move(present);
}

}  // namespace kvod::daemon
