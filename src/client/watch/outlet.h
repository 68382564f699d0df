#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "base/core/bytes.h"
#include "base/os/descriptor.h"
#include "client/watch/frames_in_flight.h"
#include "client/watch/player_link.h"

namespace kvod::watch {

// Where the MPEG-TS goes: a file, standard output ("-"), or with no path a player's window.
class Outlet {
 public:
  explicit Outlet(const std::string& path);  // throws Error
  Outlet(const Outlet&) = delete;
  ~Outlet();  // waits for a player to show all that it has

  // Empties the file. Until then, a viewing that fails to start leaves an older one alone.
  void begin();
  // Blocks. False once the reader has gone; throws Error on any other failure.
  bool write(ByteView bytes);
  // Closes a player of its own. Any other reader counts as gone once it takes nothing for 2 s.
  void switch_off();

  bool is_file() const { return is_file_; }
  std::int64_t written() const { return written_; }
  // How far the reader has come, as far as its pipe and player tell. A player that finds no display
  // reads nothing.
  StreamPoint reader_is_at(Time now);
  // Throws Error if the reader was a player of its own, which has failed.
  bool reader_has_gone() const;

 private:
  void start_player();
  void check_player() const;
  bool await_reader() const;

  os::Descriptor file_;
  bool is_file_ = false;
  bool is_pipe_ = false;
  bool replaces_file_ = false;
  pid_t player_ = 0;
  std::atomic<std::int64_t> written_ = 0;
  std::atomic<bool> switched_off_ = false;
  std::unique_ptr<PlayerLink> link_;  // to a player of its own
  std::pair<std::int64_t, PlayerLink::Picture> last_progress_;
  Time progressed_at_;
};

}  // namespace kvod::watch
