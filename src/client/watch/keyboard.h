#pragma once

#include <termios.h>

#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "client/box/box.h"
#include "client/settop/remote.h"

namespace kvod::watch {

inline constexpr std::string_view kKeyHelp =
    "space pause/play   left/right 10 s   down/up 1 min   r/f rewind/forward (again: faster)\n"
    "0-9 tenths of the film   l live   b bookmark   a next audio track   q quit";

// With room for the longest token. A longer line is handed on cut, but still longer than this.
inline constexpr std::size_t kLongestLine = 1024;

bool is_whole_key(std::string_view bytes);

// What a key does, given the scan speed in force (0 for none).
std::optional<settop::Press> press_for(std::string_view key, box::State state, int speed,
                                       Seconds film_length);

// Reads standard input on a thread of its own, since it may be a file, which cannot be polled by a
// loop. From a terminal it hands on each key; from anything else, each line.
class Keyboard {
 public:
  explicit Keyboard(std::function<void(std::string)> deliver);
  ~Keyboard();

  bool is_terminal() const { return cooked_.has_value(); }

 private:
  void read(const std::stop_token& stop);

  std::function<void(std::string)> deliver_;
  std::optional<termios> cooked_;
  std::jthread reader_;
};

}  // namespace kvod::watch
