#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

#include "base/os/write_error.h"

namespace kvod::os {

// By way of another name, so that a reader finds the old text or the new. It does not sync.
inline void replace_file(const std::filesystem::path& file, std::string_view text) {
  const std::filesystem::path draft = file.string() + ".new";
  std::ofstream out(draft);
  out << text;
  out.close();
  if (!out) cannot_write(draft.string());
  std::filesystem::rename(draft, file);
}

}  // namespace kvod::os
