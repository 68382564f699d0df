#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/core/ids.h"

namespace kvod::media {

// Says whose a folder of films is, and tells its disk from an empty mount point or a new disk.
struct DiskLabel {
  ServerId owner{};
  std::uint64_t number = 0;  // drawn when the label is written, and never 0

  bool operator==(const DiskLabel&) const = default;
};

std::filesystem::path label_path(const std::filesystem::path& folder);
// Nothing if it is missing or damaged.
std::optional<DiskLabel> read_label(const std::filesystem::path& folder);
// Of servers that do this at once, one wins. Throws std::runtime_error if the disk refuses.
void write_label(const std::filesystem::path& folder, ServerId owner);

}  // namespace kvod::media
