#pragma once

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "service/store/session_report.h"

// What a back office asks for, as it is answered. A command and its route both call these.
namespace kvod::office {

using Json = nlohmann::ordered_json;

inline std::string iso_date(store::Date date) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ",
                          absl::FromUnixMillis(date.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

}  // namespace kvod::office
