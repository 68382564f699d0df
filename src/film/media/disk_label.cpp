#include "film/media/disk_label.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <fstream>

#include "base/os/durable.h"
#include "base/os/entropy.h"
#include "film/media/file.h"

namespace kvod::media {

namespace fs = std::filesystem;

fs::path label_path(const fs::path& folder) { return folder / "disk-label"; }

std::optional<DiskLabel> read_label(const fs::path& folder) {
  std::ifstream file(label_path(folder));
  std::string role;
  std::uint32_t owner = 0;
  std::uint64_t number = 0;
  file >> role >> owner >> std::hex >> number;
  if (!file || role != "server" || number == 0) return std::nullopt;
  return DiskLabel{ServerId{owner}, number};
}

void write_label(const fs::path& folder, ServerId owner) {
  const std::uint64_t number = os::fresh_seed() | 1;
  const fs::path draft = folder / fmt::format("{:x}.scratch", number);
  const absl::Cleanup discard = [&draft] {
    std::error_code ignored;
    fs::remove(draft, ignored);
  };
  const std::string text = fmt::format("server {} {:016x}\n", raw(owner), number);
  File(draft, File::Mode::kWrite).write(0, Bytes(text.begin(), text.end()));
  os::move_durably(draft, label_path(folder));
}

}  // namespace kvod::media
