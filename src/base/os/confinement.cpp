#include "base/os/confinement.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "base/os/descriptor.h"

// The calls are described in landlock(7). The C library has no functions for them.
namespace kvod::os {

void confine_reading(const std::vector<std::filesystem::path>& allowed) {
  constexpr std::string_view kAction = "confine reading, which takes a kernel with Landlock";
  constexpr std::uint64_t kReading = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
  const landlock_ruleset_attr handled{.handled_access_fs = kReading};
  const Descriptor rules(static_cast<int>(
      checked(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0), kAction)));
  for (const std::filesystem::path& path : allowed) {
    const Descriptor place(::open(path.c_str(), O_PATH | O_CLOEXEC));
    if (place.get() < 0) continue;
    const landlock_path_beneath_attr rule{
        .allowed_access = is_directory(path) ? kReading : LANDLOCK_ACCESS_FS_READ_FILE,
        .parent_fd = place.get()};
    checked(::syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
            kAction);
  }
  checked(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), kAction);
  checked(::syscall(SYS_landlock_restrict_self, rules.get(), 0), kAction);
}

}  // namespace kvod::os
