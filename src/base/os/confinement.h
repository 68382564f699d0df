#pragma once

#include <filesystem>
#include <vector>

namespace kvod::os {

// From now on the kernel lets this thread, and all that it starts, read only these files and what
// lies in these folders, whatever links lead elsewhere. Those that are absent are passed over.
// Throws Error if the kernel lacks Landlock.
void confine_reading(const std::vector<std::filesystem::path>& allowed);

}  // namespace kvod::os
