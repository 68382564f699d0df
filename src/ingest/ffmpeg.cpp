#include "ingest/ffmpeg.h"

#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

namespace kvod::ingest {

Ffmpeg::Ffmpeg(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "ffmpeg");
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t i = 0; i < arguments.size(); ++i) pointers[i] = arguments[i].data();

  std::array<int, 2> ends{};
  io::checked(::pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  output_ = io::Descriptor(ends[0]);
  const io::Descriptor its_end(ends[1]);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, its_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log_.descriptor(), STDERR_FILENO);
  const int failure = posix_spawnp(&pid_, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (failure != 0) throw Error("cannot run ffmpeg: {}", std::generic_category().message(failure));
}

Ffmpeg::~Ffmpeg() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  succeeded();
}

std::size_t Ffmpeg::read(std::span<std::uint8_t> out) {
  const ssize_t got = TEMP_FAILURE_RETRY(::read(output_.get(), out.data(), out.size()));
  output_ended_ = got <= 0;
  return output_ended_ ? 0 : got;
}

bool Ffmpeg::succeeded() {
  int status = -1;
  TEMP_FAILURE_RETRY(::waitpid(pid_, &status, 0));
  pid_ = 0;
  return status == 0;
}

std::string Ffmpeg::last_complaint() const {
  std::ifstream log(log_.path());
  std::string last;
  for (std::string line; std::getline(log, line);) {
    // "Last message repeated" is indented.
    if (!line.empty() && !line.starts_with(' ')) last = line;
  }
  return last;
}

}  // namespace kvod::ingest
