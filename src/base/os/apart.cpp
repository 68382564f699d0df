#include "base/os/apart.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <map>

#include "base/os/descriptor.h"

namespace kvod::os {
namespace {

pid_t start_apart(const std::function<int()>& work) {
  std::fflush(nullptr);  // or both would write what is buffered
  const pid_t parent = ::getpid();
  const pid_t child = checked(::fork(), "start a process");
  if (child != 0) return child;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  int code = 1;
  try {
    if (::getppid() == parent) code = work();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "kvod: %s\n", error.what());
  }
  std::fflush(nullptr);
  ::_exit(code);
}

}  // namespace

void run_apart(std::size_t jobs, std::size_t at_once, const std::function<int(std::size_t)>& work,
               const std::function<void(std::size_t, Ending)>& ended) {
  std::signal(SIGCHLD, SIG_DFL);  // if it is ignored, no child can be waited for
  std::map<pid_t, std::size_t> running;
  for (std::size_t next = 0; next < jobs || !running.empty();) {
    for (; next < jobs && running.size() < at_once; ++next) {
      running.emplace(start_apart([&] { return work(next); }), next);
    }
    int status = 0;
    const auto job = running.extract(
        static_cast<pid_t>(checked(TEMP_FAILURE_RETRY(::wait(&status)), "wait for a process")));
    if (job.empty()) continue;
    ended(job.mapped(), WIFEXITED(status) ? Ending{.code = WEXITSTATUS(status)}
                                          : Ending{.signal = WTERMSIG(status)});
  }
}

}  // namespace kvod::os
