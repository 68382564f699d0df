#pragma once

#include <fcntl.h>

#include <filesystem>

#include "base/os/descriptor.h"

namespace kvod::ingest {

// A file in $TMPDIR that has no name there, so that even a killed ingest leaves nothing behind.
class ScratchFile {
 public:
  ScratchFile() {
    std::string name = std::filesystem::temp_directory_path() / "kvod-XXXXXX";
    descriptor_ = os::Descriptor(os::checked(::mkostemp(name.data(), O_CLOEXEC), "make " + name));
    std::filesystem::remove(name);
  }

  int descriptor() const { return descriptor_.get(); }
  std::filesystem::path path() const { return fmt::format("/proc/self/fd/{}", descriptor()); }

 private:
  os::Descriptor descriptor_;
};

}  // namespace kvod::ingest
