#include "watch/outlet.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "os/spawn.h"

namespace kvod::watch {
namespace {

// The box holds the lead, so a player's own buffer would only delay the remote control.
const std::vector<std::vector<std::string>> kPlayers{
    {"mpv", "--no-terminal", "--title=kvod", "--cache=no", "--demuxer-lavf-format=mpegts",
     "--demuxer-lavf-analyzeduration=0.2", "-"},
    {"ffplay", "-loglevel", "fatal", "-window_title", "kvod", "-autoexit", "-analyzeduration",
     "200000", "-f", "mpegts", "-"},
};

}  // namespace

Outlet::Outlet(const std::string& path) {
  std::signal(SIGPIPE, SIG_IGN);
  if (path.empty()) {
    start_player();
  } else if (path == "-") {
    if (::isatty(STDOUT_FILENO) != 0) {
      throw UsageError("--output - would fill the terminal with video; pipe it to a player");
    }
    file_ = os::Descriptor(os::checked(::dup(STDOUT_FILENO), "use standard output"));
  } else {
    file_ = os::Descriptor(os::checked(::creat(path.c_str(), 0666), "create " + path));
  }
}

Outlet::~Outlet() {
  file_ = os::Descriptor();
  if (player_ != 0) ::waitpid(player_, nullptr, 0);
}

void Outlet::start_player() {
  os::Pipe pipe = os::make_pipe();
  file_ = std::move(pipe.write_end);
  for (const std::vector<std::string>& command : kPlayers) {
    player_ = std::max(0, os::spawn(command, {{pipe.read_end.get(), STDIN_FILENO}}));
    if (player_ != 0) return;
  }
  throw Error("neither mpv nor ffplay is installed; add one, or use --output");
}

bool Outlet::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
    if (written < 0 && errno == EINTR) continue;
    if (written < 0 && errno == EPIPE) return false;
    bytes = bytes.subspan(os::checked(written, "write the film"));
  }
  return true;
}

void Outlet::close_player() {
  if (player_ != 0) ::kill(player_, SIGTERM);
}

}  // namespace kvod::watch
