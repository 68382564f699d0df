#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>

#include "base/core/bytes.h"
#include "base/os/descriptor.h"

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
  // False until a player of its own has read something. One that finds no display never does.
  bool is_watched();

 private:
  void start_player();
  void check_player() const;
  bool await_reader() const;

  os::Descriptor file_;
  bool is_file_ = false;
  bool replaces_file_ = false;
  pid_t player_ = 0;
  std::atomic<std::int64_t> written_ = 0;
  std::atomic<bool> switched_off_ = false;
  bool watched_ = false;
};

}  // namespace kvod::watch
