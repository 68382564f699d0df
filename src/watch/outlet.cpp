#include "watch/outlet.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

namespace kvod::watch {
namespace {

// The box holds the lead, so a player's own buffer would only delay the remote control.
const std::array<std::array<const char*, 12>, 2> kPlayers{{
    {"mpv", "--no-terminal", "--title=kvod", "--cache=no", "--demuxer-lavf-format=mpegts",
     "--demuxer-lavf-analyzeduration=0.2", "-"},
    {"ffplay", "-loglevel", "fatal", "-window_title", "kvod", "-autoexit", "-analyzeduration",
     "200000", "-f", "mpegts", "-"},
}};

}  // namespace

Outlet::Outlet(const std::string& path) {
  std::signal(SIGPIPE, SIG_IGN);
  if (path.empty()) {
    start_player();
  } else if (path == "-") {
    if (::isatty(STDOUT_FILENO) != 0) {
      throw UsageError("--output - would fill the terminal with video; pipe it to a player");
    }
    file_ = io::Descriptor(io::checked(::dup(STDOUT_FILENO), "use standard output"));
  } else {
    file_ = io::Descriptor(io::checked(::creat(path.c_str(), 0666), "create " + path));
  }
}

Outlet::~Outlet() {
  file_ = io::Descriptor();
  if (player_ != 0) ::waitpid(player_, nullptr, 0);
}

void Outlet::start_player() {
  std::array<int, 2> ends{};
  io::checked(::pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const io::Descriptor input(ends[0]);
  file_ = io::Descriptor(ends[1]);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  for (const auto& command : kPlayers) {
    auto* arguments = const_cast<char* const*>(command.data());
    if (::posix_spawnp(&player_, command[0], &actions, nullptr, arguments, environ) == 0) break;
    player_ = 0;
  }
  posix_spawn_file_actions_destroy(&actions);
  if (player_ == 0) throw Error("neither mpv nor ffplay is installed; add one, or use --output");
}

bool Outlet::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
    if (written < 0 && errno == EINTR) continue;
    if (written < 0 && errno == EPIPE) return false;
    bytes = bytes.subspan(io::checked(written, "write the film"));
  }
  return true;
}

void Outlet::close_player() {
  if (player_ != 0) ::kill(player_, SIGTERM);
}

}  // namespace kvod::watch
