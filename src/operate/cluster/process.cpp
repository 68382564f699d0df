#include "operate/cluster/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/io/loop.h"
#include "base/os/descriptor.h"
#include "base/os/spawn.h"

namespace kvod::cluster {
namespace {

using namespace std::chrono_literals;

struct GroupState {
  Seconds cpu_time = 0;
  bool alive = false;
};

// Fields of /proc/PID/stat, counted from the one after the command's name; see proc(5).
enum StatField { kState = 0, kUserTime = 11, kChildSystemTime = 14, kThreads = 17 };

GroupState read_group(pid_t group) {
  GroupState state;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) || getpgid(pid) != group) {
      continue;
    }
    std::string stat;
    if (!std::getline(std::ifstream(entry.path() / "stat"), stat)) continue;
    const std::vector<std::string> fields = absl::StrSplit(stat.substr(stat.rfind(')') + 2), ' ');
    state.alive |= fields[kState] != "Z" || std::stoi(fields[kThreads]) > 1;
    for (int field = kUserTime; field <= kChildSystemTime; ++field) {
      state.cpu_time += std::stod(fields[field]) / sysconf(_SC_CLK_TCK);
    }
  }
  return state;
}

// Between fork and exec only system calls are safe.
[[noreturn]] void become(char* const* arguments, pid_t parent, int input, int output) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent && dup2(input, 0) == 0 && dup2(output, 1) == 1 && dup2(output, 2) == 2) {
    close_range(3, ~0U, 0);
    execv(arguments[0], arguments);
  }
  _exit(127);
}

}  // namespace

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

Process::Process(const std::vector<std::string>& arguments, const std::filesystem::path& log) {
  const std::vector<char*> pointers = os::argv_of(arguments);
  std::filesystem::create_directories(log.parent_path());
  const std::string running = "run " + arguments.front();
  const std::string writing = "write " + log.string();
  os::checked(access(pointers.front(), X_OK), running);
  const os::Descriptor input(os::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), running));
  const os::Descriptor output(
      os::checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), writing));

  const pid_t parent = getpid();
  pid_ = os::checked(fork(), running);
  if (pid_ == 0) become(pointers.data(), parent, input.get(), output.get());
  setpgid(pid_, pid_);  // here too, so that the group exists before anyone signals it
}

// The child is reaped only here. Until then its number cannot be reused, so signals are safe.
Process::~Process() {
  kill();
  waitpid(pid_, nullptr, 0);
}

void Process::signal(int number) { ::kill(-pid_, number); }

void Process::kill() {
  cpu_time();
  signal(SIGKILL);
  while (read_group(pid_).alive) std::this_thread::sleep_for(2ms);
}

std::optional<int> Process::exit_code() {
  siginfo_t info{};
  waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT);
  if (info.si_pid == 0) return std::nullopt;
  return info.si_code == CLD_EXITED ? info.si_status : 128 + info.si_status;
}

std::optional<int> Process::wait(Duration patience) {
  const Time give_up = io::Loop::now() + patience;
  while (!exit_code() && io::Loop::now() < give_up) std::this_thread::sleep_for(5ms);
  return exit_code();
}

Seconds Process::cpu_time() { return cpu_time_ = std::max(cpu_time_, read_group(pid_).cpu_time); }

}  // namespace kvod::cluster
