#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/core/error.h"

namespace kvod::os::testing {

class TemporaryFolder {
 public:
  TemporaryFolder() {
    std::string name = std::filesystem::temp_directory_path() / "kvod-test-XXXXXX";
    ensure(::mkdtemp(name.data()) != nullptr, "a test can make a folder");
    path_ = name;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

}  // namespace kvod::os::testing
