#include "film/ingest/ffmpeg.h"

#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/os/spawn.h"

namespace kvod::ingest {

Ffmpeg::Ffmpeg(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "ffmpeg");
  os::Pipe pipe = os::make_pipe();
  const pid_t child = os::spawn(
      arguments, {{pipe.write_end.get(), STDOUT_FILENO}, {log_.descriptor(), STDERR_FILENO}});
  pid_ = os::checked(child, "run ffmpeg");
  output_ = std::move(pipe.read_end);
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
