#pragma once

#include <filesystem>

#include "lab/report/report.h"

namespace kvod::lab {

// Measures and checks the run in DIR, from its facts and history, on all cores. It includes any
// digests in DIR/digests/*.json.
Report assess(const std::filesystem::path& dir);

// Boils the history in DIR down to a small file that stands for it in another folder's digests/.
// Faults need not be known yet: whatever one could excuse is judged only by assess().
void write_digest(const std::filesystem::path& dir, const std::filesystem::path& file);

}  // namespace kvod::lab
