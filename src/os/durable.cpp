#include "os/durable.h"

#include <fcntl.h>

#include "os/descriptor.h"

namespace kvod::os {

namespace fs = std::filesystem;

void sync(const fs::path& path) {
  const std::string action = "sync " + path.string();
  const Descriptor file(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), action));
  checked(::fsync(file.get()), action);
}

void sync_with_name(const fs::path& file) {
  sync(file);
  sync(fs::absolute(file).parent_path());
}

void make_folders_durably(const fs::path& folder) {
  fs::create_directories(folder);
  for (fs::path above = fs::canonical(folder); above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) != 0) break;  // nothing in it is of our making
    sync(above);
  }
}

void move_durably(const fs::path& from, const fs::path& to) {
  sync(from);
  fs::rename(from, to);
  sync(fs::absolute(to).parent_path());
}

}  // namespace kvod::os
