#include "client/watch/outlet.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <vector>

#include "base/os/spawn.h"
#include "client/watch/ffplay_link.h"
#include "client/watch/mpv_link.h"

namespace kvod::watch {
namespace {

// The box holds the lead, so a player's own buffer would only delay the remote control. mpv
// opens its window first, so that with no display it reads nothing, and no frame counts as seen.
const std::vector<std::string> kMpv{"mpv",
                                    "--no-terminal",
                                    "--title=kvod",
                                    "--force-window=immediate",
                                    "--cache=no",
                                    "--input-ipc-client=fd://3",
                                    "--rebase-start-time=no",
                                    "--demuxer-lavf-format=mpegts",
                                    "--demuxer-lavf-analyzeduration=0.2",
                                    "-"};
constexpr int kMpvsLink = 3;
const std::vector<std::string> kFfplay{
    "ffplay",    "-loglevel",        "fatal",  "-stats", "-window_title", "kvod",
    "-autoexit", "-analyzeduration", "200000", "-f",     "mpegts",        "-"};

// mpv keeps its last few pictures back until more follow, so at a film's end it stops short.
constexpr Duration kRunDryAfter = std::chrono::seconds(1);

constexpr Duration kTimeToEnd = std::chrono::seconds(5);

// The player is left to be reaped. One that cannot be waited for has gone.
bool ends_within(pid_t player, Duration patience) {
  const auto give_up = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    siginfo_t end{};
    if (::waitid(P_PID, player, &end, WEXITED | WNOWAIT | WNOHANG) < 0 || end.si_pid != 0) {
      return true;
    }
    if (std::chrono::steady_clock::now() >= give_up) return false;
  }
}

// mpv 0.35 can spin for ever as it shuts down, deaf to SIGTERM. Returns false if it was killed.
bool await_end(pid_t player) {
  if (ends_within(player, kTimeToEnd)) return true;
  ::kill(player, SIGKILL);
  return false;
}

// A picture that stands though it is not paused is that of a player that has hung.
void await_last_frames(pid_t player, PlayerLink& link) {
  const auto read = [&] { return link.read(std::chrono::steady_clock::now()); };
  for (PlayerLink::Picture last = read(); !ends_within(player, 2 * kTimeToEnd);) {
    const PlayerLink::Picture picture = read();
    const bool stands = std::exchange(last, picture) == picture && !picture.paused;
    if (stands && link.tells_pause_from_hang()) ::kill(player, SIGKILL);
  }
}

// Closing the window gives 0, and a signal 4 (mpv) or 123 (ffplay).
bool has_failed(pid_t ended_player) {
  constexpr int kLastFailure = 3;
  siginfo_t end{};
  os::checked(::waitid(P_PID, ended_player, &end, WEXITED | WNOWAIT), "wait for the player");
  return end.si_code == CLD_EXITED && end.si_status != 0 && end.si_status <= kLastFailure;
}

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
    const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
    file_ = os::Descriptor(os::checked(file, "create " + path));
  }
  struct stat status{};
  os::checked(::fstat(file_.get(), &status), "examine the output");
  is_file_ = S_ISREG(status.st_mode);
  is_pipe_ = S_ISFIFO(status.st_mode);
  replaces_file_ = is_file_ && path != "-";
}

Outlet::~Outlet() {
  file_ = os::Descriptor();
  if (player_ == 0) return;
  if (switched_off_) {
    await_end(player_);
  } else {
    await_last_frames(player_, *link_);
  }
  link_->read(std::chrono::steady_clock::now());  // a failed player's last words go to the log
  ::waitpid(player_, nullptr, 0);
}

void Outlet::start_player() {
  // Left to itself, ffplay falls back on a driver that shows nothing. No thread runs yet.
  ::setenv("SDL_VIDEODRIVER", "x11,wayland,kmsdrm", 0);  // NOLINT(concurrency-mt-unsafe)
  os::Pipe pipe = os::make_pipe();
  file_ = std::move(pipe.write_end);
  const os::Redirect film{pipe.read_end.get(), STDIN_FILENO};
  auto mpv = std::make_unique<MpvLink>();
  player_ = std::max(0, os::spawn(kMpv, {film, {mpv->players_end(), kMpvsLink}}));
  link_ = std::move(mpv);
  if (player_ != 0) return;
  auto ffplay = std::make_unique<FfplayLink>();
  player_ = std::max(0, os::spawn(kFfplay, {film, {ffplay->players_end(), STDERR_FILENO}}));
  link_ = std::move(ffplay);
  if (player_ == 0) throw Error("neither mpv nor ffplay is installed; add one, or use --output");
}

void Outlet::begin() {
  if (!std::exchange(replaces_file_, false)) return;
  os::checked(::ftruncate(file_.get(), 0), "empty the output file");
}

void Outlet::check_player() const {
  if (player_ != 0 && (!await_end(player_) || has_failed(player_))) {
    throw Error("the player failed, as it does with no display: use --output, or a browser");
  }
}

bool Outlet::await_reader() const {
  constexpr int kPatienceMs = 2000;
  for (pollfd output{file_.get(), POLLOUT, 0};;) {
    const bool last_chance = switched_off_;
    const int ready = ::poll(&output, 1, kPatienceMs);
    if (ready > 0) return true;
    if (ready == 0 && last_chance) return false;
  }
}

// A pipe that has any room takes PIPE_BUF without blocking. Its flags are shared with the shell.
bool Outlet::write(ByteView bytes) {
  while (!bytes.empty()) {
    if (!await_reader()) return false;
    const std::size_t most = is_file_ ? bytes.size() : PIPE_BUF;
    const ssize_t written = ::write(file_.get(), bytes.data(), std::min(bytes.size(), most));
    if (written < 0 && errno == EINTR) continue;
    if (written < 0 && errno == EPIPE) {
      check_player();
      return false;
    }
    bytes = bytes.subspan(os::checked(written, "write the film"));
    written_ += written;
  }
  return true;
}

StreamPoint Outlet::reader_is_at(Time now) {
  if (!is_pipe_) return {};
  const std::int64_t written = written_;
  int unread = 0;
  os::checked(::ioctl(file_.get(), FIONREAD, &unread), "examine the reader's pipe");
  StreamPoint point{.bytes = written - unread};
  if (!link_) return point;
  const PlayerLink::Picture picture = link_->read(now);
  const std::pair progress(written, picture);
  if (std::exchange(last_progress_, progress) != progress) progressed_at_ = now;
  const bool has_run_dry = unread == 0 && !picture.paused && now >= progressed_at_ + kRunDryAfter;
  if (!has_run_dry) point.clock = picture.clock;
  return point;
}

bool Outlet::reader_has_gone() const {
  pollfd output{file_.get(), 0, 0};
  if (!is_pipe_ || ::poll(&output, 1, 0) <= 0) return false;
  check_player();
  return true;
}

void Outlet::switch_off() {
  switched_off_ = true;
  if (player_ != 0) ::kill(player_, SIGTERM);
}

}  // namespace kvod::watch
