#pragma once

#include <string>

#include "lab/report/report.h"

namespace kvod::lab {

// One page that needs no script and no other file.
std::string report_html(const Report& report);

}  // namespace kvod::lab
