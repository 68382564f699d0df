#include "lab/hosts/tool.h"

#include <absl/strings/str_split.h>
#include <sys/mman.h>

#include <fstream>
#include <sstream>

#include "base/os/descriptor.h"
#include "operate/cluster/process.h"

namespace kvod::lab {

void run_program(const std::vector<std::string>& arguments) {
  const os::Descriptor output(os::checked(memfd_create("output", MFD_CLOEXEC), "make a file"));
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  cluster::Process process(arguments, path);
  if (process.wait(std::chrono::hours(24)) == 0) return;
  std::ostringstream said;
  said << std::ifstream(path).rdbuf();
  throw Error("{} {} failed:\n{}", arguments.at(0), arguments.at(1), said.str());
}

void run_tool(std::string_view command) {
  run_program(absl::StrSplit(fmt::format("{} {}", kFromPath, command), ' '));
}

}  // namespace kvod::lab
