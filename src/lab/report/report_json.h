#pragma once

#include "lab/history/json_file.h"
#include "lab/report/report.h"

namespace kvod::lab {

// The contents of report.json.
nlohmann::ordered_json report_json(const Report& report);
// The part of it that says which promises were kept.
nlohmann::ordered_json verdict_json(const Verdict& verdict);

}  // namespace kvod::lab
